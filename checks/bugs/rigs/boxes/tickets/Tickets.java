import dev.understudy.api.*;

/** Counts each key's writes, and returns the count with so many blanks behind it. */
public class Tickets implements Ticket, KeyState<Long> {
  private long count;

  public String draw(String key, int blanks) {
    return ++count + " ".repeat(blanks);
  }

  public Long save() {
    return count;
  }

  public void load(Long saved) {
    count = saved;
  }
}

interface Ticket {
  @Write String draw(@Key String key, int blanks);
}
