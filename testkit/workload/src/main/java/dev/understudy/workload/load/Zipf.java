package dev.understudy.workload.load;

import java.util.random.RandomGenerator;

/**
 * Draws one part's users, user k of the scenario having the weight (k + 1)^-exponent. The busiest
 * come from a small table. Beyond it a weight differs from the integral around it by less than one
 * part in 100,000, so the rest come from inverting that integral.
 */
final class Zipf {
  private static final int TABLE_USERS = 1024;

  private final int users;
  private final double exponent;
  private final Part part;
  private final double[] cumulative;

  /** The first user in each of so many equal slices of the table's weight. It spares a search. */
  private final short[] guide = new short[4 * TABLE_USERS];

  private final double tailStart;
  private final double total;

  Zipf(int allUsers, double exponent, Part part) {
    this.users = part.share(allUsers);
    this.exponent = exponent;
    this.part = part;
    cumulative = new double[Math.min(users, TABLE_USERS)];
    double sum = 0;
    for (int user = 0; user < cumulative.length; user++) {
      sum += StrictMath.pow(part.global(user) + 1, -exponent);
      cumulative[user] = sum;
    }
    for (int slice = 0, user = 0; slice < guide.length; slice++) {
      while (cumulative[user] < sum * slice / guide.length) {
        user++;
      }
      guide[slice] = (short) user;
    }
    tailStart = integral(cumulative.length - 0.5);
    total = sum + integral(users - 0.5) - tailStart;
  }

  /** The sum of this part's weights. */
  double total() {
    return total;
  }

  /** A user's number within the part. */
  int draw(RandomGenerator random) {
    double point = random.nextDouble() * total;
    double head = cumulative[cumulative.length - 1];
    if (point < head) {
      int user = guide[Math.min(guide.length - 1, (int) (point / head * guide.length))];
      while (cumulative[user] < point) {
        user++;
      }
      return user;
    }
    double area = (point - head + tailStart) * part.count();
    double rank =
        isHarmonic()
            ? StrictMath.exp(area)
            : StrictMath.pow(area * (1 - exponent), 1 / (1 - exponent));
    return (int)
        Math.max(0, Math.min(users - 1, Math.round((rank - part.number()) / part.count())));
  }

  private double integral(double user) {
    double rank = user * part.count() + part.number();
    return (isHarmonic()
            ? StrictMath.log(rank)
            : StrictMath.pow(rank, 1 - exponent) / (1 - exponent))
        / part.count();
  }

  private boolean isHarmonic() {
    return Math.abs(exponent - 1) < 1e-6;
  }
}
