package dev.understudy.workload.load;

/**
 * One of several loads that share a scenario. Users are dealt to the parts in turn.
 *
 * @param number from 1
 */
public record Part(int number, int count) {
  public static final Part WHOLE = new Part(1, 1);

  public Part {
    if (number < 1 || number > count) {
      throw new IllegalArgumentException(
          "there is no part %s/%s; parts count from 1/%2$s to %2$s/%2$s".formatted(number, count));
    }
  }

  /** Reads the form {@code 2/8}. */
  public static Part parse(String text) {
    if (!text.matches("[0-9]{1,6}/[0-9]{1,6}")) {
      throw new IllegalArgumentException("'" + text + "' is not a part such as 2/8");
    }
    int slash = text.indexOf('/');
    return new Part(
        Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
  }

  /** How many of so many things fall to this part. */
  int share(int total) {
    return total / count + (number <= total % count ? 1 : 0);
  }

  /** The scenario's number for one of this part's things. */
  int global(int local) {
    return local * count + number - 1;
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}
