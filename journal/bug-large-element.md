# A large `Element` overflowed the stack of a library thread

**Found by** an independent, model-run test of the Rust API.

**Symptom.** A message whose single element had about 1 MB aborted the process, however large the stacks of the program's threads were.

**Cause.** `pack_element` and `unpack_element` pass the value itself, so each level of the type was copied to a stack of 2 MiB.

**Fix.** The library's threads call two provided methods that take references. Arrays and derived structs implement them field by field.
A manual implementation and a `#[repr(packed)]` struct, whose fields cannot be borrowed, keep the copying default. Above 64 KiB that runs on a
temporary thread, with a stack of 32 times the element's size.

**Cost.** Two more methods in the trait; existing implementations compile unchanged. A thread for each large element that has the default. Not timed.

**Tests.** `elements::large_element_needs_no_stack_of_a_library_thread` and `large_packed_struct_needs_no_stack_of_the_caller`.

## The rules for a custom `Element`

A hand-written `Element` unpacks each element once, from its whole packed form. If a message ends inside an element, the
rest of that form is the old element's. A panic inside a send or receive aborts the process, because
those run on any thread, also for another thread's operation. Above 64 KiB, each
hand-written or `#[repr(packed)]` element is copied on a temporary thread, unless it overrides `pack_in_place` and `unpack_in_place`.
