# A forwarded piece of a discarded parcel was never answered

**How it showed.** In the judge of bulk data, an agent's packets to its clients were dropped for 1.5 s. A step committed within a second, but its call ended only after 25 s, with `ResultExpired`.

**Cause.** An agent can take a step's feeds while its acknowledgements are lost. The step then commits, and the leader discards the feeds. When the client gives the agent's link up, it sends the unacknowledged pieces by way of the leader.
The leader refused them in an answer that the client does not read. So that parcel stayed under way for ever, and a call ends only when none of its parcels is. Dropping all but an agent's bare TCP acknowledgements gives the same 25 s and the same error.

**Fix.** The leader says that the parcel is gone, as the depot would. That call now returns its fetch after 3 s. The test is `a_client_that_asks_the_leader_for_a_discarded_parcel_hears_that_it_is_gone`.
The simulator could not see it, since it accepts `ResultExpired` from any step within the bound.
