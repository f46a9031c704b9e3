package dev.understudy.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Rights;
import dev.understudy.protocol.Member;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HelloTest {
  @Test
  void aReleaseWithoutDeadlinesIsToldWhatToUpgrade() {
    for (Hello.Purpose purpose : Hello.Purpose.values()) {
      Hello old = new Hello(1, purpose, Member.NOBODY, "", 5, new Levels(0, 0));
      assertTrue(old.objectionToRevision(false).contains("stop every node and manager"));
      assertEquals(
          purpose.isOpenTo(Rights.CLIENT) ? "upgrade the client" : "stop every node and manager",
          old.objectionToRevision(true).split("[:,] ", -1)[1]);
    }
  }

  @Test
  void anOperatorMayBackUpAndRestoreButAClientMayNot() {
    for (Hello.Purpose purpose : List.of(Hello.Purpose.COPY, Hello.Purpose.BACKUPS)) {
      assertTrue(purpose.isOpenTo(Rights.OPERATOR));
      assertFalse(purpose.isOpenTo(Rights.CLIENT));
    }
  }

  private static Hello ofRevision(int revision) {
    return new Hello(7, Hello.Purpose.REPORTS, new Member(1, 2, 3), "", revision, new Levels(0, 0));
  }

  @Test
  void aGreetingThatEndsBeforeItsRevisionIsOfTheFirstRelease() {
    byte[] bytes = Hello.CODEC.toBytes(ofRevision(1));
    assertEquals(ofRevision(1), Hello.CODEC.decode(new Decoder(bytes, 0, bytes.length)));
    int added = 1 + Records.growing(Levels.class).toBytes(new Levels(0, 0)).length;
    assertEquals(ofRevision(0), Hello.CODEC.decode(new Decoder(bytes, 0, bytes.length - added)));
  }

  @Test
  void onlyWhatClientsSendAndRefusalsKeepTheFirstVersion() {
    for (Hello.Purpose purpose : Hello.Purpose.values()) {
      assertEquals(purpose.isOpenTo(Rights.CLIENT) ? 1 : 3, versionOf(purpose, ""));
      assertEquals(1, versionOf(purpose, "no"));
    }
  }

  private static int versionOf(Hello.Purpose purpose, String refusal) {
    Hello hello = new Hello(1, purpose, Member.NOBODY, refusal, Hello.REVISION, new Levels(0, 0));
    return new Decoder(Hello.CODEC.toBytes(hello), Integer.BYTES, Integer.BYTES).getInt();
  }

  @Test
  void aGatewayMayDoOnlyWhatAClientMay() {
    for (Hello.Purpose purpose : Hello.Purpose.values()) {
      assertEquals(purpose.isOpenTo(Rights.CLIENT), purpose.isOpenTo(Rights.GATEWAY));
    }
  }

  @Test
  void onlyTheSharedCertificateSpeaksForBothNodesAndManagers() {
    assertEquals(
        List.of(Rights.SERVER, Rights.ALL),
        Stream.of(Rights.values())
            .filter(Hello.Purpose.REPLICATION::isOpenTo)
            .filter(Hello.Purpose.RAFT::isOpenTo)
            .toList());
  }
}
