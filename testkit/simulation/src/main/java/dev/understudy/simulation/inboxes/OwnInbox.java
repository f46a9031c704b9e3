package dev.understudy.simulation.inboxes;

import dev.understudy.api.Setting;
import dev.understudy.api.Store;
import dev.understudy.inbox.StoredInbox;

/** The inbox in a table of each user's own. */
public final class OwnInbox extends ForwardingInbox<StoredInbox> {
  OwnInbox(Store store, @Setting(name = "keep", orElse = "1000") int keep) {
    super(new StoredInbox(user -> store.own("messages"), keep));
  }
}
