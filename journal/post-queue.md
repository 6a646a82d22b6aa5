# A queue for bursts of posts

**Problem.** After the [earlier work](small-message-cost.md), one pair carried 330,000 messages of 64 bytes a second. The posting thread and the progress thread
took turns at the engine's lock, so their times added up: a send took 2.4 to 2.8 µs to post, of which 1.5 to 1.9 were processor time.

**Design.** After 128 posts that are less than 20 µs apart on average, further ones go to a queue. Each holder of the engine's lock drains it, and a timer does every 0.25 ms, so a post makes no
system call. Any other call, and any wait, drains and closes it. A lone operation therefore still reaches the engine within its posting call.
