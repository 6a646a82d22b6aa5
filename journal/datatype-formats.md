# Comparing datatype formats between sites

## Problem

Each site may use its own MPI library and compilers, but the join compared only the byte order and the processor's `long double`. With 4-byte
`INTEGER` at one site and 8-byte at the other, a correct program received `[8589934593, -1]` for `[1, 2]`, and both sites exited 0. An independent,
model-run review found that with an Open MPI built with `-fdefault-integer-8`. Two older caveats had the same cause: gfortran's `.true.` reached Intel
Fortran as 1, and three floats received as doubles gave a half-written element.

## Options

| Option | Result |
| --- | --- |
| Convert between sizes | Not built. Narrowing is not exact, and an 8-byte `REAL` has no 4-byte value. The length of a message would depend on a receive that may not exist yet, so `MPI_Probe`, `MPI_Pack_size` and `MPI_PACKED` would have no right answer |
| Refuse the join if any type differs | Not built. It ends jobs that exchange only `MPI_DOUBLE_PRECISION` or sized types |
| Send the type signature with each message | Not built. It costs bytes in every message, and fails the many programs that natively send one name and receive another of the same size |
| Refuse a differing type in the whole job, as for `long double` before | It also refuses site-local wildcard receives, and communicators between two equal sites of three |
| **Refuse a value only if its peer's format differs** | Chosen |

## Design

A format is a size and a representation code, for each of 76 datatypes. The sizes come from `MPI_Pack_size` on a communicator whose errors return, since a
library may reject a datatype that its compilers lack. A datatype that one library lacks is no difference.

The existing allgather of the join carries a checksum of the table in place of the `long double` code, so it is no longer. Only if the checksums differ does
a second allgather follow, to which one rank for each checksum contributes its 616 bytes. Gathering every rank's table would take 10.6 MB at each of 17,280 ranks
(computed). That second step costs one more crossing of the link in any job whose libraries differ. It was not timed.

A decoded datatype has a bit set of the predefined types of its values. A send or receive tests that against its peer, a wildcard receive against the matched
source, and a collective or `MPI_Pack` against all members. A count of 0 has no values, and passes.

A predefined datatype outside the table, and a `REAL` kind of 16 to 18 digits, pass only between identical libraries. gfortran gives that kind the x87
format, and Intel Fortran binary128. The first rule also covers an MPICH built for other Fortran sizes, whose handles encode the size.

## `.true.`

A receiver that knows its own value converts any other, so known values need no comparison. Only Intel MPI cannot tell: its bindings report 1 to every compiler.
Assuming -1 would break `-fpscomp logicals`, and no symbol shows that option. So `LOGICAL` is refused between such a rank and a rank of any other kind, until
`FARLINK_FORTRAN_TRUE` declares the value. Two such sites still exchange their bits, as one native job would. Their reductions used to give 1, and now give -1 if an operand is -1.

Intel Fortran was not available. A C program stands for it in the tests.

## A message that ends inside a primitive

No correct program sends one: type matching makes a message a prefix of the receive's sequence of primitives, and `MPI_PACKED` data is such a sequence too. It is now
`MPI_ERR_TYPE`, or `Error::PartialPrimitive` in Rust. Four floats received as two doubles remain undetected, as natively.

## Wrong guesses

- That the C library knows the size of `INTEGER`. Intel MPI's ILP64 bindings leave it at 4, and pass `INTEGER` and `LOGICAL` as `MPI_LONG_LONG_INT`. A rank that has loaded them
  now publishes 8, so the 4-byte site refuses.
- That a loaded gfortran runtime means a gfortran program. Any library can load it. The test is now whether a gfortran main program has recorded its arguments.
- That only numbers wider than 16 bytes have parts. `MPI_2COMPLEX` has 16 bytes, and its layout was one number. That was found by reading.

## Tests

`type_formats` in `crates/farlink-cli/tests/mpi`, and `elements::message_that_ends_inside_a_primitive_is_an_error` in `crates/farlink/tests/api`.

## Who converts the byte order

| Data | Converted by |
| --- | --- |
| A raw chunk of the Rust API | The relay of the destination site, on all of its bulk threads |
| A [compressed](../docs/compression.md) chunk | The ranks: the encoded form has no byte order |
| An MPI message in a job of mixed byte orders | The big-endian rank |

A chunk's CRC covers the little-endian form of its values, and relays never recompute it. A wrong conversion is
therefore detected like any other corruption.

## MPI jobs of mixed byte orders

The big-endian ranks convert their own messages on spanning communicators, also those within their site. Compression then treats messages as untyped bytes.
