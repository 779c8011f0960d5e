# Founding a cluster, and staying in the right one

**The problem.** Empty disks must never start a new, empty tree by themselves, so founding is an explicit
`roamtree init`. But operators repeat commands, scripts run them on every machine at once, and there is
no consensus yet to settle which one wins.

## One init wins

| Option | Why not, or why |
|---|---|
| The first `--join` address founds | Lists differ between servers, and that server may be the one that is down |
| Servers promise themselves to a founder, then it commits | A promise must be durable or expire. A durable one needs a way to be released after a founder's crash; an expiring one is no safer than what follows |
| **A roll call** | No state but who has been heard from lately, and [one list](#an-init-that-is-repeated-after-a-crash) |

The server that is asked calls every server that it knows of. Each answers whether it is free, and names
those that it has heard from, who must then answer too. A roll's caller counts as heard from. So if two rolls
share a server, the later to reach it learns of the other's caller and must ask that too; and a caller either keeps
silent (it has the lower ID) or gives up its own roll before it answers. The cluster
exists once the caller's identity is on disk, and spreads from there like any later directory.

An address that is only in somebody's `--join` list may be left out after two seconds' silence, so a list may name
servers yet to come. But most of the caller's list must answer, or the two sides of a partition could each found a cluster.

**Found by racing four inits under many seeds.** A roll that began before the other servers had greeted anybody kept its first answers,
and refused for want of machines that had long since arrived; now it asks again while it is short. And a caller that had waited
on a rival took the rival's new cluster for a foreign one; now it spends two seconds asking for that cluster's directory. Merely
waiting for gossip to bring it failed 10 runs of 1,100 with 2% of packets lost.

## An init that is repeated after a crash

At first that was all, and who had been heard from was only in memory. Seed 50047784, one of 100,000, cut the power just after the
founder's write. The founder stayed down, the other five came back knowing nothing, and the same `init`, moving on to its next address, founded a second
cluster. The founder stopped on its return and asked for an empty directory. A story showed worse: three of seven had joined
the first cluster, and the other four founded another.

| Option | Why not, or why |
|---|---|
| A server whose cluster never started joins the other by itself | It cannot know that: its disk may be an old copy. And servers that join by themselves, across clusters, are one bug away from discarding data |
| Every `--join` address must answer | A list could no longer name servers yet to come, and a founder need not be on it |
| Agree on the first directory with Paxos, so that anybody can finish a founding | Ballots and a second kind of identity, to finish a cluster whose groups then wait for the same missing server |
| **Each server stores the founders' addresses before the caller founds** | One more round and one small write, once |

Once all have answered, the caller tells each who they are, and founds only when each has that on its disk. Answers name the stored
founders, and all of those must answer any later roll. So a roll that shares one server with a founding asks everybody who could hold its cluster, and either finds it
or knows that it is nowhere. The list only grows, and binds nobody to a caller, so unlike a promise it needs no release. No server ever leaves a cluster, and nothing is deleted.
The caller's address alone would not do: its disk may be lost after the cluster has spread to others that are down.

**The price.** If a server dies in that moment, `init` waits for it, and says so. If it is gone for good, an empty server at its address will do.
**The limit.** Two sets of servers that share none, by `--join` or by greeting, are two clusters, as they should be.

`InterruptedInit.*` are the stories; the two that wait fail without the stored list. So does `NoRunOfInitsAndPowerCutsMakesTwoClusters`,
which passed 3,000 seeds with it, and on real processes `test_init_waits_for_a_founder_that_died_in_an_earlier_one`.

## The directory spreads without group 0

After a power cut, or with an empty disk, a server needs the directory to know its peers, and group 0 needs its members
to have it. So every server stores a copy, and greets the servers 1, 2, 4, ... places on in the list with its version: all
of them when it has news, and one a second otherwise. Whoever is behind asks. Random partners would spread it as
fast, but would end with every server connected to every other.

A copy may be old, so it is trusted unequally. Any copy may create a replica. Deleting one, or changing a group's members,
waits for the planner to say that the copy is the newest. Otherwise a server that stored version 6, created a replica for
version 7 and lost power would delete that replica when it came back.

## The wrong directory

A data directory of another address is refused before anything is sent. One of another cluster can only be told by asking,
and packets between clusters are turned away. Asking before the server stamps its packets would let another cluster's
replication in meanwhile, or delay each restart; so instead a greeting, and nothing else, passes between clusters.
A server stops if, in its first two seconds, most of its `--join` servers turn out to be foreign before any is its own.
One reused address in a longer list does not stop it, and nothing stops it later.

## Commits

6d10629 built it, and a7106c7 its tests. ca0083c and 608a540 mended what the races found, and 5ed2531 added the stored founders. The other options were not
built, and so not measured.
