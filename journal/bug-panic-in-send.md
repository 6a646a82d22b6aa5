# A panic in `pack_element` sent freed memory

**Found by** an independent, model-run test of the Rust API.

**Symptom.** A program caught the panic of a `pack_element` inside `send_message`, and freed the buffer. The peer then received the
8,000 values of an unrelated allocation.

**Cause.** Posting runs the program's code after it has queued the raw pointer, and the scope learned of the send only afterwards.

**Fix.** Registering the send first was the obvious fix, and is not enough: a thread that makes progress runs the `Element` and the
`Deref` and `Drop` of *any* thread's buffer, in the middle of a state change. Unwinding from there leaves half a record behind. On the
library's threads such a panic already aborted the process, so the outcome depended on which thread ran first. Now it aborts on every
thread (`abort_on_panic`), and `exec` reports the exit to both sites.

The same mistake elsewhere: a failed scope copied its sends with `to_vec`, which calls the element's `Clone`. A panic there skipped the
remaining buffers. It now copies bitwise. Reduction closures and the packing of collectives run outside the endpoint, on copies that
the call owns, so their panics still unwind.

**Cost.** A program can no longer catch such a panic.

**Tests.** In `crates/farlink/tests/api/elements.rs`: `panic_inside_a_send_or_receive_aborts_the_process` and
`failed_scope_copies_its_sends_without_clone`. Both fail without the fix.
