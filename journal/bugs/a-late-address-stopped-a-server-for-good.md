# A name server that was briefly away at boot left a server stopped for good

**Decision.** `serve` and `gateway` exit with code 3, and not 2, if no name server answers or the machine does not have the address yet. The packaged units then start them again.

## The problem

Both units give up after code 2, which means that the settings are wrong. A failed lookup and a late DHCP lease both ended so. Both are likely after a power cut, which is just when groups wait for all their voters.

## Options

| Option | Verdict |
|---|---|
| Wait in the process | A mistyped address would hang a command at the terminal, and would need its own handling of signals and of `/readyz` |
| Bind with `IP_FREEBIND` | A mistyped address would then seem to work, and it does nothing for names |
| Exit with the code for "refused, try again" | Chosen. Every service manager already retries, and a person sees the reason at once. A name that does not exist still gives code 2 |

## Tests

`test_an_address_that_may_yet_come_is_not_bad_input`.
