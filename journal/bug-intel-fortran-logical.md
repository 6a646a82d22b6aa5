# Under Intel Fortran, `MPI_LOR` of `.false.` values was `.true.`

**Found by** a second independent, model-run test of the MPI layer.

**Symptom.** A program broadcast `.true.`, negated it, and reduced it with `MPI_LOR`. Every rank got `.true.`, also on a communicator within one site.

**Cause.** Farlink takes the receiver's `.true.` from `MPI_INITIALIZED`. Intel MPI reports 1 there, although Intel Fortran uses -1 and negates
bitwise. So -1 arrived as 1, its negation was -2, and the reductions counted that as true.

**Fix.** Under Intel MPI without the gfortran runtime the value is unknown, and a `LOGICAL` keeps its bits, as it does natively. Assuming -1 would
break programs compiled with `-fpscomp logicals`. Farlink's logical reductions also count -2 as false, as its conversion did already.

**Cost.** None. A gfortran site's `.true.` still reaches such a program as 1, which `docs/mpi.md` states.

**Test.** `libraries::logicals_of_an_unknown_compiler_keep_their_bits`, where a C program stands for the compiler.

**Later.** [datatype-formats.md](datatype-formats.md) turned the remaining wrong value into an error.
