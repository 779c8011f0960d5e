# E16: a certificate that was only for servers was blamed on its authority

**Status: fixed.** Credentials that are to dial are refused as they are loaded, unless they allow `clientAuth`.

## How it showed

A tester gave a gateway such credentials, and was told to use some from the cluster's own authority, which they were.

## Cause

Only servers checked their extended key usages. Others learned of it from the server's alert.

## Fix

`TlsContext::load` checks for the gateway, the command and the libraries alike. A gateway's `--tls` only listens, and needs no such usage.

## Test

`test_a_server_does_not_start_with_a_certificate_that_may_not_dial` fails without the fix.
