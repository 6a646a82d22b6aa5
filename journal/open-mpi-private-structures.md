# Open MPI's private structures

## Problem

Farlink uses three fields of `ompi_communicator_t`, and had learned the structure's layout by interposing `ompi_attr_set_c`. A library that is linked with
`-Bsymbolic-functions`, which is Ubuntu's default, calls its own functions directly. Then all three uses were off without a word, and so was a second hook,
`ompi_attr_delete_all`. An independent, model-run review found a lost message. Under such a build of 4.1.4, the released version fails these cases, each run once:

| Case | Field or hook | Outcome |
| --- | --- | --- |
| A pending receive on a freed intercommunicator | Flags | The message never arrives |
| A free beside another thread's constructors | Flags | That thread's communicator is destroyed |
| Threaded `MPI_Intercomm_create` beside the program's messages, in two forms | Context id | An error, and a hang |
| Communication in a delete callback of the world | Attribute table | An error |
| A failing delete callback of `MPI_COMM_SELF` | `ompi_attr_delete_all` | The job hangs in finalize |

## Can the fields go?

**The flags.** They disarm [a defect of Open MPI](bug-open-mpi-crashes-in-concurrent-constructors.md) that strikes when an intercommunicator gets a lower context
id than its parent. The review proposed to keep Farlink's two temporary communicators until their intercommunicator is freed, so that no low id becomes free. That
was built: see the commit "Try keeping the temporary communicators in place of the private flag". Runs of `intercommunicator_free.c` that pass under Debian's 4.1.4:

| Case | Natively | Temporaries kept | Flags |
| --- | --- | --- | --- |
| `pending_receive` | Passes | 3 of 3 | Passes |
| `pending_receive_after_free` | 3 of 3 | **0 of 3**: the message is lost | Passes |
| `concurrent_creations` | 0 of 3 | 0 of 3 | Passes |

Keeping them only postpones the free. An intercommunicator then releases four ids where natively it releases two, and a later duplicate takes one. Never freeing them
would leak two of about 65,000 ids for each intercommunicator. So the flags stay. Open MPI 5.0.11 has no such defect, and a library of MPI 4 or later is never written to for it.

**The context id.** It tells two threads' calls on duplicates of one `peer_comm` apart. [Two public alternatives](bug-intercommunicator-tag.md) had failed before. A third would
derive an id of Farlink's own in each of about 18 native constructors. It was not built: it would put code into every site-local creation, to save one read beside the flags.

**The attribute table.** The public `MPI_Comm_delete_attr` needs the keys, which Fortran sets through two more private functions. It also passes a callback's error to the
error handler, whereas the native finalize ignores it. Setting `MPI_ERRORS_RETURN` meanwhile would hide the errors of the callback's own calls. It was not built.

## Design

Both hooks are gone, so nothing depends on how the library was linked. `MPI_Init` finds each field through public calls, and tests it:

- The pointer to the table is the only word of `MPI_COMM_SELF` that its first attribute changes. Deleting through it must run that attribute's callback once.
- The index and the rank have known values in two predefined communicators. The flags follow them, and `MPI_Comm_set_name` on a duplicate must set exactly one known bit there.

`MPI_Finalize` now deletes the attributes and leaves the job before the native call, so it needs no callback of its own that another's error could skip.
Whether a disconnect has failed is read from the handle instead of the table.

If a test fails, only the dependent calls are refused. Without the table, the native finalize runs the callbacks after Farlink has left, and their calls across sites fail.
`check --program` runs the same tests in a child that initializes the library as a single process.

**Limit.** One process cannot create an intercommunicator, so the tests show where the flags are, but not that bit `0x4000` still marks the extra reference. That was
compared in the source of the releases. Ubuntu's own binary was not run.

## The build for the tests

`tests/mpi_libraries/install` builds Debian's source with that flag. It also has 8-byte `INTEGER`, so one build serves [the datatype tests](datatype-formats.md) too.
Most of its wall time is the serial `configure`.

## Tests

`open_mpi_builds` in `crates/farlink-cli/tests/mpi`. A wrapper library stands for an unknown layout.

## The calls that an unknown layout refuses

Farlink verifies three private fields of Open MPI in `MPI_Init`. With an unknown layout, which `farlink check --program` reports, it also refuses site-local
intercommunicators, a site-local `peer_comm` under `MPI_THREAD_MULTIPLE`, or calls across sites in the delete callbacks of `MPI_Finalize`.
