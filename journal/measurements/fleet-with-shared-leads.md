# Shared leads on the fleet, and the figures of 0.11.0

## The question

On [the last fleet](fleet-with-page-files.md) full leaders set the limit, beside 55 idle followers, and cold starts failed calls in their warm-ups.
Does a full leader gain by giving half of its groups to an idle member, or do the relays then fill? Do cold starts fail fewer calls, now that a few old calls no longer empty a client's queues?
One machine has neither that many idle followers nor that many links for each relay.

The second fleet asks whether sharing still collapses from a cold start at 9M once it is paced, and what the release bears beside 0.8.0 and the floor.
