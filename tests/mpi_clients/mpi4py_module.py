"""Runs a module or a test of mpi4py's suite. Each rank prints a line for each test that passes or meets a refusal."""

import os
import re
import sys
import unittest


class Result(unittest.TextTestResult):
    def addSuccess(self, test: unittest.TestCase) -> None:
        os.write(2, f"passed: {test.id()};\n".encode())

    def stopTestRun(self) -> None:
        for test, traceback in self.errors + self.failures:
            if re.search(r"farlink: MPIX?_\w+: not supported", traceback):
                # A subtest appends its parameters, and a class fixture has its class in parentheses.
                name = re.findall(r"test_\w+\.[\w.]+", test.id())[0]
                os.write(2, f"refused: {name};\n".encode())


if __name__ == "__main__":
    sys.path.insert(0, os.getcwd())
    unittest.TextTestRunner(verbosity=0, resultclass=Result).run(
        unittest.defaultTestLoader.loadTestsFromName(sys.argv[1])
    )
