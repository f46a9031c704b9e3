package dev.understudy.state;

/**
 * The choice of the disk store for a loop.
 *
 * @param workers how many threads run its partitions' calls
 */
public record DiskStore(int workers) {
  /** It is an error because a service must not catch it, or make it a write's result. */
  public static class Failure extends Error {
    private static final long serialVersionUID = 1;

    private final boolean damage;

    public Failure(boolean damage, Throwable cause) {
      super(cause.getMessage(), cause);
      this.damage = damage;
    }

    /** Whether stored bytes are wrong. Otherwise the disk is failing. */
    public boolean isDamage() {
      return damage;
    }
  }
}
