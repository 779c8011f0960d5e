# Nothing slowed guesses of a gateway's password

**Status: fixed.** A gateway checks 10 wrong passwords a second from one address, and 200 from all, however many connections they come over.

## How it showed

Found by the audit before this round, among the limits that the documents admitted. Three wrong guesses ended a connection, but a guesser could connect again at once.

## Cause

Passwords were checked as they arrived.

## Fix

A stranger's `AUTH` or `HELLO` waits in the [`LoginQueue`](../../src/gateway/login_queue.h), and nothing more is read from its connection meanwhile.

| Choice | Why |
|---|---|
| The wait comes before the check | A guesser need not stay to hear a late refusal |
| Logins wait, and are never refused | A ban would let a guesser lock out whoever shares its address, such as all who are behind a load balancer |
| Addresses that have given the right password have an allowance of their own | Guessers elsewhere then never delay them |
| A wrong password that is repeated is not charged | It tells nothing new, and a program with an outdated password then delays nobody |

## Cost

Nobody waits unless somebody is guessing. Then a client at a new address waits 10 ms for each address that guesses. One that shares a guesser's address waits for each guess that is ahead of it: 100 ms, or 10 ms once the address is known.
A short password can still be found, at 17 million guesses a day.

## Tests

`test_guesses_are_slow_on_any_number_of_connections`, in `test_gateway_guessers.py`, fails without the fix. Two more there show that a client behind guessers gets in, and that a gateway stops while passwords wait. `Logins.*` count guesses and waits on a simulated clock.

## Attempt to break it

A tester tried four forms of login, from up to 100 addresses and 900 connections. They stayed within the limits, and honest logins took about a second at most. IPv6 was not tried.
