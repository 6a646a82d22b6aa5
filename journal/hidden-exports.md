# Private MPI stubs: hide the exports, and let the dynamic linker bind

## The problem

The preloaded library put about 1,190 MPI names into the global scope, which precedes the dependencies of a privately loaded library. So sequential MUMPS got
Farlink's `MPI_Comm_size` instead of its own stub. Farlink undid that afterwards by imitating the dynamic linker: a hook in each `_init`, 1,024 trampolines for lazy
references, a wrapper of `dlclose`, and checks in `MPI_Init`, in `MPI_Finalize` and at exit. Each part had gaps. The known issues had two silent wrong results and
eight rows of hangs or aborts from it, and on RISC-V and LoongArch, which have no `_init`, the hook never ran.

## The design

The wrong binding has one cause: a name is global that natively is not. So Farlink removes that cause, and binds no stub at all.

1. **At the start of the process, each export that no other loaded object defines becomes `STB_LOCAL`** (`abi/hidden_exports.rs`). A look-up skips such a symbol.
   The global scope then has exactly the native names, so `RTLD_LAZY`, `RTLD_DEEPBIND`, `RTLD_GLOBAL` and `-nostartfiles` need no code. A program that links MPI keeps
   the exports that it uses, and its calls take the same path as before.
2. **An MPI library that loads later gets its symbol table redirected**, as it did for `dlsym` users. That is now its callers' only path to Farlink.
3. **The hook for that runs in the relocation** (`abi/load_hook.rs`). The start files give every shared object a weak reference to `__gmon_start__`, to
   `_ITM_deregisterTMCloneTable`, or to both. Farlink turns its definitions into indirect functions, so the dynamic linker calls their resolvers before any
   constructor. The library is redirected only while its own reference is still null, which proves that nothing has used it. This replaced the analysis of backtraces and load groups.

A hook that is missed now fails safe: an MPI library without either reference keeps its native `MPI_Init`, which fails at the guard variables.

Step 1 must precede the constructors. The first `_init` still triggers it, through `__gmon_start__` or gprof's `__monstartup`. On the two processors without `_init`,
the library is linked with `-z initfirst`. If a constructor may have come first, `MPI_Init` refuses the program, as before.

| Change | Its own gain |
| --- | --- |
| Hidden exports | Both wrong results, and the rows on libraries without `_init`, on reloads, on lazy calls, on `dlclose` and on forks. It also replaces the scan that cleared mpi4py's weak references, whose allocations deadlocked with heap profilers |
| Resolvers as the hook | `dlopen` of MPI works without `_init` |
| `-z initfirst` | Without `_init`, a program that links MPI may import `dlsym` |
| Tools are found in the list of linked objects | A first call of a C function no longer waits for another thread's constructor because of a stub |
| `list_paths` fills a reserved buffer | The last allocation under the lock of `dl_iterate_phdr` |

The eighteen new or inverted tests that describe a change failed with the released executable.

**Cost.** The start of a process took 0.1 to 1.0 ms more processor time than the 4.2 to 5.6 ms of the released library: three alternating series of 100 starts for each of
three small programs, development build against release build, on a busy machine. A program can no longer find `MPI_Init` in the global scope while its MPI is private,
which it could not natively either.

## The options that lost

| Option | Why |
| --- | --- |
| `LD_AUDIT` | Before glibc 2.35, any auditor sends each call through the PLT to the profiling trampoline (bug 15533). A call of `labs` took 17.5 to 19.5 ns instead of 2.0 to 2.5 ns under glibc 2.17, which the release archive supports. conda-forge's 2.28 and Debian's 2.36 showed no such cost, so it depends on the distribution's patches. It also needs a second library, and `la_objopen` precedes the relocation, so it would only have replaced step 3 |
| Bind lazy stubs at the load, and check objects without `_init` in `MPI_Finalize` | It keeps a silent wrong result |
| Refuse each library with stubs that has no `_init` | Only a hook that sees that library could refuse it in time |
| No exports at all | Every linked program would then need a writable symbol table, and a hook before the first constructor |
| Exports as indirect functions | A resolver does not know who asks |
| Resolvers for step 1 too | The linked libraries are relocated before a preloaded one, and the sanitizers' `memcpy` and `malloc` do not work that early |
| `-z initfirst` on every processor | Only the last object with that flag gets it, and `libpthread` has it in glibc 2.17 and 2.28 |
| `__cxa_finalize` as the hook symbol | Where it is called through the PLT, its resolver would run at exit, and take the lock of `dl_iterate_phdr` in a forked child |

Only the first was measured. The others were rejected by reading.

**Wrong guesses.** That `LD_AUDIT` slows every glibc before 2.35; see above. That the resolvers could return null, as an undefined weak symbol does: an object that
was relocated at the start tests the old address, and on some processors then calls through a lazy slot. They return the functions, and the second passes its call on to `libitm`.

## Checks outside the test suite

A small program loaded a mock of MPI, and stubs without start files in the modes `RTLD_NOW`, `RTLD_LAZY`, and `RTLD_LAZY` with `RTLD_DEEPBIND`. Its stubs were native, and its
MPI addresses Farlink's, under glibc 2.17, 2.28 and 2.36, Valgrind and gdb on x86-64, and under QEMU on RISC-V and s390x. LoongArch, AArch64 and POWER were not run.

## Limits

- Open MPI's Fortran library stays native if neither it nor any object of its `dlopen` has a hook reference, and no guard variable stops it. With such a copy, `MPI_ALLTOALLW` converted
  two datatypes for four ranks, and Farlink read beyond them: that run failed with `MPI_ERR_TYPE`, but only the heap's contents decided that. `MPI_Init` and `MPI_Finalize` now refuse
  that library, also if a later `dlopen` has redirected it. They miss one that is unloaded before. All tested MPI libraries have both references.
- The first call of a Fortran collective with array arguments still uses `dlsym`, and so waits for another thread's constructor.

## Symbol tables that cannot be changed

Of several privately loaded MPI libraries, Farlink uses the one that the first caller of an MPI function links.

In three cases Farlink cannot change a library's symbol table, and `MPI_Init` fails:

| Case | Remedy |
| --- | --- |
| The process may use neither `/proc/self/mem` nor `mprotect` to write, and the executable or one of its libraries, apart from MPI's, imports `dlopen` or `dlsym` | Allow one method |
| The program uses `dlopen` for an MPI library that was itself linked with `-nostartfiles`. If that is Open MPI's `libmpi_mpifh` and loads after `MPI_Init`, `MPI_Finalize` fails | Link the executable with that library, or use `farlink exec ... -- sh -c 'LD_PRELOAD=$LD_PRELOAD:libmpi.so exec ./model'` |
| The program imports `dlopen` or `dlsym` as in the first case, MPI loads before `main`, and the program or a preloaded tool replaces `__gmon_start__`, or `__monstartup` under `-pg`. `-pg` alone works | Remove that definition, or append the tool to `LD_PRELOAD` in the same way |
