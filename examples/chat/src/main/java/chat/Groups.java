package chat;

import dev.understudy.api.Internal;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import java.util.Optional;

/** The service whose keys are groups. Two people who talk are a group of two. */
public interface Groups {
  /** What a group's watchers are told. */
  record Membership(String user, boolean isMember) {}

  @Read
  long lastId(@Key String group);

  @Internal
  void setMember(@Key String group, String user, boolean isMember);

  @Internal
  void publish(@Key String group, String author, String text, Optional<Long> seconds);

  @Internal
  void spread(@Key String group, long id, String firstMember);
}
