package chat;

import dev.understudy.simulation.junit.Trial;
import dev.understudy.simulation.junit.UnderFaults;

class ChatTest {
  @UnderFaults(
      service = {StoredChat.class, StoredGroups.class},
      workload = Chatters.class,
      seeds = 6)
  void allMembersSeeOneConversation(Trial trial) {
    trial.run();
  }

  @UnderFaults(
      service = {StoredChat.class, StoredGroups.class},
      workload = Crowd.class,
      seeds = 1)
  void longPostsReachALargeGroupInOrder(Trial trial) {
    trial.run();
  }
}
