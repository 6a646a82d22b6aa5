# Constructors in one crossing

## The problem

A blocking constructor crossed the link twice: the members agreed on their arguments, each site created its native communicator, and all
[agreed on the outcome](bug-creation-fails-at-one-site.md). `MPI_Intercomm_create` crossed four times, because its leaders also exchanged a length before their groups.
YAC's set-up has 23 duplications, which took 1.2 s.

## Options

| Option | Outcome |
| --- | --- |
| Return after the first agreement, and report a native failure later | Not built. The sites would again continue differently |
| Keep a reserve of native communicators, whose creation cannot fail | Not built. It serves neither a split, whose members are unknown, nor a duplication, which copies attributes |
| Create first, and send the arguments together with the outcome | Chosen |

A site's native communicator has only that site's members, ordered by key, so an allgather within the site suffices to create it. The first agreement across sites had a second job:
no member may enter a native call that another member of its site omits. The allgather within the site does that too, since a failure at any site ends it and a vote follows.

- `MPI_Comm_create_group` has no communicator to agree in, and its first member used to send a context id. The members now compute one from the parent, the group and the tag.
- The leaders of `MPI_Intercomm_create` send one message, into a buffer for the whole world. The call still crosses twice: only then does a site know which members of the other group it has.
- A split of an intercommunicator still crosses twice if a site has members of both groups. The other sites' keys then determine the order of the native communicator, and whether it is an intercommunicator.

**Cost.** A duplication that fails because of another site has now run the copy callbacks, and so runs the delete callbacks, also if that site has died before the call.

## Measured

`crates/farlink-cli/benchmark/constructors.c` under Open MPI, with 4 + 4 ranks on 16 reserved cores of a busy machine and a round trip of 45 ms. Means of 20 calls, in one-way delays.

| Call | Before | After |
| --- | --- | --- |
| `dup`, `split`, `split_type`, `create`, `create_group`, `Cart_create`, `Intercomm_merge`, split of an intercommunicator | 2.05–2.06 | 1.04 |
| `MPI_Intercomm_create` | 4.10 | 2.07 |
