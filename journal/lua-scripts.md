# Lua scripts in the gateway

**Decision.** Each run of a script gets a new Lua 5.1 interpreter, from Debian's C++ build, on the gateway's thread. A hook bounds its processor time,
and the allocator its memory. Library functions that could run long with no hook have guards. A script that meets a bound or a missing
feature is aborted beyond `pcall`'s reach, and its writes are undone. One that raises its own error keeps them, as in Redis.

## The problem

Locks and rate limiters on Redis are scripts. redis-py's lock could be taken through the gateway, and never released.

## Choices

None of the other options was built, so there are no numbers for them.

| Question | Chosen | Not chosen |
|---|---|---|
| State between scripts | A new interpreter for each run | One shared interpreter with read-only tables, which stock Lua lacks |
| Errors through C++ frames | The C++ build, whose errors are exceptions | The C build, whose `longjmp` skips destructors |
| The clock | The thread's processor time | Wall time, which fails good scripts on a busy machine. A count of instructions, though one may join megabytes |
| Patterns, which no hook interrupts | Count beforehand every way to match each prefix of the pattern, in time proportional to pattern times text | A bound from lengths alone, which refuses `(%d+):(%d+):(%d+)` on 200 bytes. A matcher of our own. A signal that jumps out of the library |
| `redis.pcall` of a missing command | Aborts | An error value. redlock ignores `redis.pcall`'s result, so such a script would report work that it had not done |

The count of ways is an upper bound, so it refuses some patterns that would in fact match at once.

## What escapes a hook

- `xpcall`'s handler runs where the error was raised. Inside the hook, hooks are off, so the handler could loop for ever. Ours runs after unwinding.
- Finalizers also run with hooks off, so there is no `newproxy`.
- `string.rep('', n)`, `table.insert` at a far index, `table.sort` with no function, and a plain `find` loop in C without allocating.
- `find` and `match` anchor at their third argument, and `find` takes a pattern for plain text if a zero byte comes before anything special. The first guards missed both.
- The compiler is quadratic in a chain of `or`, so it is fed 256 bytes at a time, with a check between.

## Libraries

None of those tested needs `cjson`, so it is left out.
