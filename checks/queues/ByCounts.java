import java.util.Comparator;
import java.util.stream.Stream;

/**
 * The rules of release 0.6, in outline. A node that has been behind for 1.5 s sheds half a share,
 * and counts are evened out slowly. Neither touches a slice that lacks a member.
 */
final class ByCounts {
  private static final int BEHIND_MS = 50;
  private static final int PATIENCE_MS = 1500;
  private static final int SPARED_MS = 5000;
  private static final int REGAIN_MS = 8000;

  private final Fleet fleet;
  private final double[] behindMs;
  private final int[] takesFrom;

  ByCounts(Fleet fleet) {
    this.fleet = fleet;
    behindMs = new double[fleet.nodes.size()];
    takesFrom = new int[fleet.nodes.size()];
  }

  void onTick(Node node) {
    boolean isBehind = node.callDelay(fleet.now) > BEHIND_MS;
    behindMs[node.id] = Math.max(0, behindMs[node.id] + Rule.TICK_MS * (isBehind ? 1 : -0.25));
    if (behindMs[node.id] > PATIENCE_MS) {
      behindMs[node.id] /= 2;
      takesFrom[node.id] = fleet.now + SPARED_MS;
      atRest(node)
          .filter(slice -> slice.primary == node)
          .limit((long) (fleet.evenShare() / 2))
          .forEach(this::shed);
    } else if (fleet.now >= takesFrom[node.id]) {
      atRest(node)
          .filter(slice -> slice.primary.led > node.led + 1 && slice.primary.runs())
          .findFirst()
          .ifPresent(
              slice -> {
                fleet.changePrimary(slice, node);
                takesFrom[node.id] = fleet.now + (int) (REGAIN_MS / fleet.evenShare());
              });
    }
  }

  private Stream<Slice> atRest(Node node) {
    return node.slices.stream()
        .filter(slice -> slice.members == Slice.ALL && fleet.now >= slice.changingUntil);
  }

  private void shed(Slice slice) {
    Stream.of(slice.holders)
        .filter(to -> to != slice.primary && to.runs() && behindMs[to.id] == 0)
        .min(Comparator.comparingInt(to -> to.led))
        .ifPresent(to -> fleet.changePrimary(slice, to));
  }
}
