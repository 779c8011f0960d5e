# H7: a link that was dialled while a name was stale led to the wrong server for good

**Status: fixed.** A server that dials an address of the directory names the recipient in its packets, until that server has
answered on the link. Anybody else closes the link, and the next dial looks the name up again. A dialler that hears the wrong
server for 2 s closes the link too, which covers clients.

## How it showed

Three servers came back on each other's IP addresses, and their names were stale for 3 s. A minute later no group had a leader.

## Cause

Nothing compared who answered with who was dialled, and a healthy link is never dialled again.

## Fix

`Packet.recipient`, and `Transport::is_misdirected`. The dialler alone could not tell, since the wrong server answers over its
own links. Only the directory's addresses are checked: one given to `--join` or to a client may be an alias ([what that left open](join-alias-leads-nowhere.md)). A client cannot name a
recipient, because older servers refuse unknown fields from it. It keeps a wrong link for 2 s, since that server passes its calls on.

## Cost

Ten bytes in a server's packets on a link that has not been answered. Older servers ignore the field, so a link that leads to one
by mistake is closed only if it answers there. While a client's name stays stale, the calls on that link are retried every 2 s.

## Tests

`StaleName.TheServerThatItLeadsToClosesTheLink` and `StaleName.ADiallerThatKeepsHearingTheWrongServerDialsAgain` failed with the check
turned off. `StaleName.AnAddressThatIsNotInTheDirectoryMayBeAnAlias` guards aliases. The original case, three real servers with a
private hosts file, now becomes healthy.

## Attempt to break it

Nothing was found, by reading only: a server with no cluster yet also closes a link that names another, an alias is exempt, and a forged recipient closes only its sender's link.
