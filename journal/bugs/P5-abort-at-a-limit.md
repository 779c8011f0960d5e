# P5: the library aborted its host when descriptors or threads ran out

**Status: fixed.** The call is refused with a sentence that names the limit, and the next call tries again.

## How it showed

Opening a client, a forked child's first call, or dialling a host name killed the process, if that was at its limit of descriptors or of threads.

## Cause

The poller asserted that it had its descriptors, and nothing caught the exception of a thread that could not start.

## Fix

A client that cannot have its descriptors or its thread does without, and tries for them at each call ([`client/client.cc`](../../src/client/client.cc)). A lookup that gets no thread fails its dial.

## Cost

With no thread to run it on, the callback of such a call runs on the caller's thread, before the call returns. `roamtree_open` no longer returns null at the limit of threads; the calls are refused instead.

## Tests

`test_a_call_at_a_limit_is_refused_and_a_later_one_succeeds`, in four cases, and `test_a_name_that_no_thread_can_look_up_refuses_the_call`. All five failed without the fix.

In the original reproduction, none of the four programs is aborted now.

## Attempt to break it

Run with TLS, with addresses and with host names, and with 0 to 3 descriptors to spare; and with a callback that repeats a refused call. Two bugs were found, and fixed.

- A TLS client that was made with no descriptor to spare could not open its credentials, and every call ended in `kBadInput` for ever after. It now loads them when it can.
  `test_credentials_that_could_not_be_opened_at_a_limit_are_loaded_later` failed without that.
- A callback that repeated a refused call spun on the caller's thread for as long as the shortage lasted, which is for ever if only that thread can end it. Such a repeat now ends in `kBadInput`, as during [destruction](P8-traps-of-the-cxx-client.md).
  `ClientTest.ALackOfDescriptorsEndsACallbackThatRepeatsWhatWasRefused` failed without that.

With descriptors enough for the client but not for looking up a name, the refusal says only that no server answered. A later call succeeds.

Both mendings were reviewed by reading only. No runner is made before the credentials have been read or refused, so a shortage cannot lead to a link without TLS. A callback that repeats its call whatever the outcome still spins.
