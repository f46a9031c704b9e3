# Intact copies that could not take over

Exploration used to ask for service only from a current member. Once it also asked when a former member and the
stand-in held everything between them, about one seed in 400 failed, and after the first two fixes one in 3,000. All broke P4.
In the first, the loss of one machine also left the older state on no disk.

| Seed | Cause | Fix |
|---|---|---|
| 11041707 (`heirs-reset-too-early`) | The heirs returned as learners after the primary had trimmed its log. All were told to discard their state before any copy had arrived anywhere. | A former waits for that until the stand-in is a member. |
| 10087425 | The same, by naming a former as the next stand-in. | Another node is preferred. |
| 11041232 (`restarted-heir-disinherited`) | Any restarted member that a primary dropped was disinherited, even if the primary was the sick one. | The primary says whether it saw the log lack commits. |
| 10107954 and most others | The stand-in's copy arrived, so it trimmed its log beyond the heirs' reach. It held everything, but only a former could be appointed. | The stand-in may inherit. `HeirTest` has the story. |
| 10104176 | Such a copy was ahead of the commit point that the stand-in had heard of, so it counted as no state. | A new primary takes its applied index as committed. |
| 10111274 | A stand-in that was about to stop was admitted and dropped in one batch, again and again, which struck it from the heirs. | It is made ready instead. |
| 10197259 | The last member came back rolled back, unwitnessed, to below the stand-in's base. It yielded and was appointed again for ever, while an heir stood by. | A member below another's base reports its log damaged. |
| 10653740 | One former had the state and a dismissed stand-in had the log that follows it. They met only by luck, after 47 s. | With no member leading, a copy may come from a former. |
| 12031448 | Such a copy first waited 60 s on the last member, whose disk had hung. | That member is no longer listed as a source. |
| 10480301 | Our own [fix that consults learners](witnesses-never-asked.md) went for a learner's log that only the stand-in's led up to. | The stand-in's is adopted first. |
| 10111342 | A dismissed stand-in was recalled as a learner and reported having no state, so its log counted as lost. | No such report while there is a stand-in. |

**Kind of fault.** Between the last backup's drop and the stand-in's admission, the data lies in pieces. Each
of these steps gave up one piece on the assumption that the last member would stay. None of them does so now.
The last to go was a former that is the only node that can stand in: see [discarded-before-the-copy.md](discarded-before-the-copy.md).
