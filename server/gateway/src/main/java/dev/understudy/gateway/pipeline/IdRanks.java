package dev.understudy.gateway.pipeline;

import dev.understudy.client.RequestId;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one connection's ids were made. Within a millisecond they have one only if
 * their maker counts, which shows in ids that keep rising, or lie closer than chance would put
 * them.
 */
final class IdRanks {
  /** The longest counter of a UUID has 42. */
  private static final int PLACE_BITS = 43;

  private static final long LAST_PLACE = (1L << PLACE_BITS) - 1;

  /** Over 8 minutes. Beyond them, a rank has room only for the millisecond. */
  private static final long REACH_MILLIS = 1L << (62 - PLACE_BITS);

  /** Evidence is counted in bits: random ids give so much once in 2 to that power. */
  private static final int ENOUGH_EVIDENCE = 12;

  private static final int SMALL_STEP = 7;
  private static final int WORTH_OF_A_SMALL_STEP = 8;
  private static final int COST_OF_A_FALL = 8;

  /** So many first bits of a long counter mostly stay as they were drawn for its millisecond. */
  private static final int SEED_BITS = 24;

  private final long aroundMillis;
  private @Nullable RequestId last;

  /** The last of the latest millisecond. In a shuffled backlog, older ids come between those. */
  private @Nullable RequestId latest;

  /** That the counter begins at zero, which needs no two ids of one millisecond. */
  private long evidenceOfLowCounts;

  private long evidence;
  private boolean hasSharedASeed;
  private boolean drawsSeeds = true;

  /** It tells apart the ids that were made within some minutes of that time. */
  IdRanks(long aroundMillis) {
    this.aroundMillis = aroundMillis;
  }

  void onArrived(RequestId id) {
    boolean followsItsLike = last != null && last.issuedMillis() == id.issuedMillis();
    RequestId like = followsItsLike ? last : latest;
    if (like != null && like.issuedMillis() == id.issuedMillis() && !like.equals(id)) {
      evidence += evidenceIn(like, id);
      hasSharedASeed |=
          beginAlike(like, id, SEED_BITS) && id.placeInMillisecond(SEED_BITS / 2) != 0;
    }
    if (last != null && !followsItsLike) {
      drawsSeeds = !beginAlike(last, id, SEED_BITS / 2);
    }
    long count = id.placeInMillisecond(SEED_BITS / 2);
    if (!followsItsLike && count != 0) {
      evidenceOfLowCounts += count <= SMALL_STEP ? WORTH_OF_A_SMALL_STEP : -COST_OF_A_FALL;
    }
    latest = latest == null || id.issuedMillis() >= latest.issuedMillis() ? id : latest;
    last = id;
  }

  private static boolean beginAlike(RequestId one, RequestId other, int bits) {
    return one.placeInMillisecond(bits) == other.placeInMillisecond(bits);
  }

  /** Bits that two ids share prove nothing if their maker keeps them constant. */
  private boolean areCounted() {
    return Math.max(evidence, evidenceOfLowCounts) >= ENOUGH_EVIDENCE
        || (hasSharedASeed && drawsSeeds);
  }

  private static int evidenceIn(RequestId earlier, RequestId later) {
    long distance = Math.abs(later.sequence() - earlier.sequence());
    if (earlier.client() == later.client()) {
      return ENOUGH_EVIDENCE;
    } else if (distance > 0 && distance <= SMALL_STEP) {
      return WORTH_OF_A_SMALL_STEP;
    }
    return later.placeInMillisecond(PLACE_BITS) > earlier.placeInMillisecond(PLACE_BITS)
        ? 1
        : -COST_OF_A_FALL;
  }

  long of(RequestId id) {
    return rankAt(id.issuedMillis(), id.placeInMillisecond(PLACE_BITS));
  }

  /** Whether it is known to have been made before the id of that rank. */
  boolean isBefore(RequestId id, long rank) {
    return (areCounted() ? of(id) : rankAt(id.issuedMillis(), LAST_PLACE)) < rank;
  }

  private long rankAt(long issuedMillis, long place) {
    long millis = issuedMillis - aroundMillis;
    long near = Math.max(-REACH_MILLIS, Math.min(REACH_MILLIS, millis));
    return (near << PLACE_BITS) + (Math.abs(millis) < REACH_MILLIS ? place : millis - near);
  }
}
