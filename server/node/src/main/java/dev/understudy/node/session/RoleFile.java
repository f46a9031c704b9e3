package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.Role;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import org.jspecify.annotations.Nullable;

/** The latest role of its cluster that this node has heard of, for managers that forget it. */
final class RoleFile {
  private static final Codec<Role> CODEC = Records.growing(Role.class);

  private final SealedFile file;
  private final Managers.Listener node;
  private Role role = Role.UNKNOWN;

  RoleFile(Environment env, Managers.Listener node) {
    file = new SealedFile(env, "role", 1);
    this.node = node;
  }

  void read(Runnable then) {
    file.read((in, format) -> take(CODEC.decode(in)), then);
  }

  Role role() {
    return role;
  }

  /** A cluster that has never had to do with another needs no file. */
  void onTold(@Nullable Role told) {
    if (told != null && told.version() > role.version()) {
      take(told);
      if (!told.equals(Role.NEW)) {
        file.set(out -> CODEC.encode(told, out));
        file.write(() -> {});
      }
    }
  }

  private void take(Role next) {
    role = next;
    node.onRole(next);
  }
}
