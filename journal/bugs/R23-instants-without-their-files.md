# R23: a follower printed instants that could not be restored

A follower exits with code 2 when a file that its instant needs has gone.
It spends at most a tenth of its time on listing, so in a very large folder it may notice a few instants late.

- **Found by** a tester of the operator's tools.
- **How it showed.** After the whole file had been tidied away, it went on for hours.
- **Cause.** It looked only when it merged.
- **Fix.** It lists the folder before it prints.
- **Test.** `test_a_follower_prints_no_instant_whose_earlier_files_are_gone`.
