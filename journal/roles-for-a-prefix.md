# Roles for a prefix

**Decision.** A certificate may carry prefixes, in a critical X.509 extension. One function judges each message of its holder, at the server where that first arrives,
by every key that it could come to. A call is refused whole and never cut short. The holder gets no node of a branch, and so keeps no mirrors.
Refusals and operators' commands are logged by holder, and each holder has its own allowance of lines.
A certificate without prefixes costs one look-up of its link for a packet, and one test of a pointer for an operation.

## The problem

A role was for all keys. A marketing team's certificate could delete an order, and no log named it.

## Options

Only the chosen ones were built. The others were ruled out by reading.

| Question | Chosen | Not chosen |
|---|---|---|
| Where the prefixes go | A critical extension, which every verifier refuses unless it is told otherwise | More `OU`s, the first idea. An old server refuses those, but a gateway takes a certificate with no role for `read-only` on all keys. An `OU` also holds only 64 bytes |
| Where to check | At the first server, once the continuation is known to be well formed | In the table of roles, which sees no parsed steps or spans. At the homes, to which every continuation would have to carry the prefixes, and of which older ones would ignore them |
| Leaves | None is sent: no fetch below the top branch, no check, no write against a leaf's version | Sending those that lie within a prefix. A feed covers a whole node of level 1, so homes would have to filter it |
| Who refuses | The server, so that it is logged | The library, as for `read-only`. It still refuses a load, whose first chunks would otherwise be stored |
| Callers' request IDs | Shared, as before. A repeat is judged like the first attempt | Binding them to the prefixes. A retry after a renewal with other prefixes would then run twice |

## What reading turned up

- The stream gave a reader both ends of a delete-range that only touched its range. They are now cut to that range.
- `keys_touched` leaves out what a delete-range says that it has cleared, so the check does not use it.
- A write that bars dates acts on its whole branch, so a holder of prefixes cannot restore.
- Renewing a certificate without its flags would have given it every key. `certs` refuses that.

## What is left

Boundaries of branches are made from keys, and every client needs them. A retry record knows its request by XXH3, so whoever has learned another's request ID on a shared key, and can forge that hash, could get its result.
