# A wildcard receive succeeded without writing its buffer

**Found by** an independent, model-run test of third-party software.

**Symptom.** Under Open MPI's libfabric transport, a site-local `MPI_ANY_SOURCE` receive of a non-contiguous type returned success and
left its buffer untouched. ScaLAPACK's `xdqr` failed 52 of 352 checks, and both sites exited 0. Natively it failed none.

**Cause.** Farlink replaced the receive with `MPI_Improbe` and `MPI_Imrecv`, and that transport's matched receive never unpacks its
temporary buffer. The program depended on native code that it had not asked for.

**Fix.** Every point-to-point message of a spanning communicator takes Farlink's endpoint, so no receive is emulated natively.
[wildcard-arbitration.md](wildcard-arbitration.md) has the design and the rejected options. `xdqr` now fails no check under that transport.

**Cost.** On a spanning communicator, a small message within a host takes 0.2 to 1 µs longer, or about 50 µs if the host has more ranks than processors,
and messages between hosts use TCP
instead of the native interconnect. Messages of 64 KiB and 1 MiB within a host became faster. The same file has the figures.

**Wrong guess.** The differential tester was to run all its features under this transport. Natively, 72 of 250 programs then showed defects
of the transport itself. Buffered sends were blamed for the wrong data at first; leaving out probes and persistent requests removed them all.

**Tests.** `site_messages::wildcard_fills_a_strided_buffer::under_open_mpi_with_ofi`, and `openmpi-ofi` in the differential tester.
