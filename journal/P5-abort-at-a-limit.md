# P5: the library aborted its host when descriptors or threads ran out

**Status: fixed.** The call is refused with a sentence that names the limit, and the next call tries again.

## How it showed

Opening a client, a forked child's first call, or dialling a host name killed the process, if that was at its limit of descriptors or of threads.

## Cause

The poller asserted that it had its descriptors, and nothing caught the exception of a thread that could not start.

## Fix

A client that cannot have its descriptors or its thread does without, and tries for them at each call ([`client/client.cc`](../src/client/client.cc)). A lookup that gets no thread fails its dial.

## Cost

With no thread to run it on, the callback of such a call runs on the caller's thread, before the call returns. `roamtree_open` no longer returns null at the limit of threads; the calls are refused instead.

## Tests

`test_a_call_at_a_limit_is_refused_and_a_later_one_succeeds`, in four cases, and `test_a_name_that_no_thread_can_look_up_refuses_the_call`. All five failed without the fix.

In the original reproduction, none of the four programs is aborted now.
