/**
 * What its primaries think of a node's acknowledgements. Each would keep its own account, but all
 * see the same here.
 */
final class Laggard {
  private final double limitMs;
  private final double freeMs;
  private final double price;
  private final double forgivenMs;
  private double lagMs;
  private boolean isLate;
  private boolean isHabitual;

  /** The waiting that it has caused, or would have as a member, in ms times ms. */
  private double account;

  Laggard(Options options) {
    limitMs = options.number("limit");
    freeMs = options.number("free");
    price = options.number("drop");
    forgivenMs = options.number("forgive");
  }

  /** Beyond the limit it costs nothing more, so one long stop does not pass for a habit. */
  void onTick(double beyondPeersMs) {
    lagMs = beyondPeersMs;
    isLate = limitMs > 0 && (lagMs >= limitMs || (isLate && !keepsUp()));
    if (!isLate) {
      account += Rule.TICK_MS * (Math.max(0, lagMs - freeMs) - forgivenMs);
      account = Math.max(0, Math.min(2 * price, account));
    }
    isHabitual = price > 0 && account >= (isHabitual ? price / 2 : price);
  }

  boolean keepsUp() {
    return lagMs < freeMs;
  }

  boolean isLate() {
    return isLate;
  }

  boolean isOut() {
    return isLate || isHabitual;
  }

  /** What its habit adds to the wait of a call that it leads. */
  double expectedMs() {
    return isHabitual ? 2 * freeMs : 0;
  }
}
