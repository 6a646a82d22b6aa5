# `scenarios::slow_receiver` failed on a busy machine

**Found by** a whole run of CI from a fresh clone. Every promise held, but no message had been deferred, which the test requires as proof that its receiver was slow.

**Cause.** The receiver posts on a fixed schedule of 4.6 s, so it is slow only while the link carries the 30 MB in less time. With 12 busy processes on the test's two cores, the exchange took 11, 16 and 14 s,
and deferred 156, 0 and 0 messages. Alone it took 3.5 s, and deferred 127.

**Fix.** No other test of the suite runs beside it, and [no build or simulation](ci-time.md#timed-stages-wait-for-the-others) does. The scenario and its check are unchanged.
