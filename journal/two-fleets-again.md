# The two fleets again

## The questions

They are [those of the first runs](two-fleets.md), which missed their aims. Since then [large fleets got more patience](large-fleet-patience.md), and slow machines, returning nodes and cold reads are handled differently.

[A slice of 18 nodes](fleet-tail.md) cannot answer the first. The tail follows the worst machine, so it grows with their number, and a rack is a ninth of the slice but a 24th of the fleet.
So 48 nodes run once to find causes, and once more on the final build. No fewer than 240 machines hold the 4,000 nodes, which run once.
