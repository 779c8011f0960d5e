# Z8: some refusals were logged with no role or name

**Status: fixed.** A link's holder is known before its first packet is delivered.

## How it showed

A tester who checked a record of calls found that about a tenth of new clients' refusals named only a host.

## Cause

`TcpNetwork::read` delivered the packets that came with the handshake's end, and only then added the holder to the link's owner.

## Fix

It adds the holder first. A first attempt did so before the link had read its preamble, and so named nobody at all; four tests caught that.

## Test

`test_the_log_names_the_holder_of_a_links_first_call` makes 120 such calls, and fails on 0.7.0.
