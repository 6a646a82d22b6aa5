"""Runs one module of mpi4py's suite from the current directory. Each rank prints a line for each test that passes."""

import os
import sys
import unittest


class Result(unittest.TextTestResult):
    def addSuccess(self, test: unittest.TestCase) -> None:
        os.write(2, f"passed: {test.id()};\n".encode())


if __name__ == "__main__":
    sys.path.insert(0, os.getcwd())
    unittest.TextTestRunner(verbosity=0, resultclass=Result).run(
        unittest.defaultTestLoader.loadTestsFromName(sys.argv[1])
    )
