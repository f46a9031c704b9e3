import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.util.List;

/** The inbox, with groups and reminders. */
public interface Groups {
  @Write
  long append(@Key String user, String body);

  @Read
  int unread(@Key String user);

  @Read
  List<String> newest(@Key String user, int limit);

  @Write
  void join(@Key String group, List<String> members);

  /** Appends to the inbox of every member. */
  @Write
  void post(@Key String group, String body);

  /** Appends to one other inbox. */
  @Write
  void tell(@Key String user, String other, String body);

  /** Sets so many timers, each of which then notes how late it is. */
  @Write
  void remind(@Key String user, int firstName, int count, long delayMillis);

  @Write
  void ring(@Key String user, int name, long atMillis);

  @Read
  List<Long> lateness(@Key String user);
}
