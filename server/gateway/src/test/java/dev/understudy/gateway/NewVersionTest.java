package dev.understudy.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NewVersionTest extends GatewayFixture {
  static final class Later {
    public interface Docs {
      record Page(String title, Optional<String> author) {}

      @Read
      Page get(@Key String doc);

      @Write
      String tag(@Key String doc);
    }
  }

  NewVersionTest() throws IOException {
    super(new StubCluster(Docs.class));
  }

  private static void returnLaterPage(StubCluster.Call call) {
    call.returns(out -> out.putInt(5).putString("t").putBoolean(true).putString("a"));
  }

  @Test
  void aFieldThatWasAddedWhileTheCallWasOpenIsInItsReply() throws Exception {
    RespClient client = connect();
    client.send("DOCS.GET d");
    StubCluster.Call call = cluster.nextCall();
    cluster.upgradeTo(Later.Docs.class);
    returnLaterPage(call);
    assertEquals("[title, t, author, a]", client.read());
  }

  @Test
  void aFieldOfAVersionThatIsNotYetEnabledFailsNoCall() throws Exception {
    cluster.script = NewVersionTest::returnLaterPage;
    assertEquals("[title, t]", connect().ask("DOCS.GET d"));
  }

  @Test
  void anUpgradedNodesResultsAreGivenWhileTheManagersHaveNoLeader() throws Exception {
    cluster.script = NewVersionTest::returnLaterPage;
    cluster.restartNodeWith(Later.Docs.class);
    cluster.managerHasLeader = false;
    assertEquals("[title, t, author, a]", connect().ask("DOCS.GET d"));
  }

  @Test
  void aNewMethodIsFoundRightAfterATypo() throws Exception {
    RespClient client = connect();
    echo();
    assertStarts("-ERR unknown command", client.ask("DOCS.TYPO d"));
    cluster.upgradeTo(Later.Docs.class);
    assertEquals("[d]", client.ask("DOCS.TAG d"));
  }

  @Test
  void withoutAManagerNothingIsLeftOutOrDenied() throws Exception {
    RespClient client = connect();
    cluster.managerAnswers = false;
    cluster.script = NewVersionTest::returnLaterPage;
    assertStarts("-UNKNOWN", client.ask("DOCS.GET d"));
    assertStarts("-ERR", client.ask("DOCS.TAG d"));
    client.send("DOCS.TAG d ID " + RespClient.newId() + " AFTER NONE");
    assertEquals(List.of(), client.readAll());
    echo();
    assertEquals("[d, x]", connect().ask("DOCS.PUT d x"));
  }

  @Test
  void nothingTakesEffectBehindACommandThatMayBeNewAndMayHaveRun() throws Exception {
    RespClient client = connect();
    cluster.managerAnswers = false;
    client.send("DOCS.TAG d ID " + RespClient.newId() + " AFTER NONE", "DOCS.PUT d x");
    assertEquals(List.of(), client.readAll());
    assertEquals(0, cluster.calls.size());
  }
}
