package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.next;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Rights;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.asn1.x509.Extension;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class TlsTest {
  private final Loops loops = new Loops();
  private final Address address = Loops.freeAddress();
  @TempDir private Path scratch;

  @AfterEach
  void stop() {
    loops.close();
  }

  private Path keys(String name, Duration validity) throws IOException {
    Keys.generate(scratch.resolve(name), List.of("localhost"), validity);
    return scratch.resolve(name);
  }

  private Loops.Heard dial(Tls tls) {
    Loops.Heard heard = new Loops.Heard();
    RealEnvironment env = loops.start(loops.options(null, null, new Security(tls, false)));
    Loops.on(env, () -> env.network().connect(address, heard).send(new byte[7], 7));
    return heard;
  }

  @Test
  void anExpiryIsNamedAndNewKeysAreTakenUpWithoutARestart() throws Exception {
    Path brief = keys("brief", Duration.ofSeconds(5));
    Tls server = Tls.load(brief, Rights.SERVER);
    Tls client = Tls.load(brief, Rights.CLIENT);
    RealEnvironment env = loops.start(loops.options(address, null, new Security(server, false)));
    Loops.on(env, () -> Loops.echo(env));
    Instant end = server.expiries().get("server.pem");
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), end).toMillis() + 100));

    String ending = next(dial(client).endings);
    assertTrue(ending.contains("expired"), ending);
    assertTrue(
        assertThrows(SetupException.class, () -> Tls.load(brief, Rights.SERVER))
            .getMessage()
            .contains("server.pem expired at"));

    Path fresh = keys("fresh", Duration.ofDays(1));
    Files.copy(fresh.resolve("server.pem"), brief.resolve("server.pem"), REPLACE_EXISTING);
    assertTrue(
        assertThrows(SetupException.class, () -> Tls.load(brief, Rights.SERVER))
            .getMessage()
            .contains("does not belong"));
    for (String file : List.of("ca.pem", "server.key")) {
      Files.copy(fresh.resolve(file), brief.resolve(file), REPLACE_EXISTING);
    }
    while (server.expiries().values().stream().anyMatch(Instant.now()::isAfter)) {
      Thread.sleep(20);
    }
    assertEquals(7, next(dial(Tls.load(fresh, Rights.CLIENT)).frames).length);
  }

  @Test
  void theNoticeIsThirtyDaysOrAQuarterOfAShortLife() {
    Instant end = Instant.EPOCH;
    Credentials.Term year = new Credentials.Term(scratch, end.minus(Duration.ofDays(365)), end);
    assertFalse(year.isEnding(end.minus(Duration.ofDays(31))));
    assertTrue(year.isEnding(end.minus(Duration.ofDays(29))));
    Credentials.Term day = new Credentials.Term(scratch, end.minus(Duration.ofDays(1)), end);
    assertFalse(day.isEnding(end.minus(Duration.ofHours(7))));
    assertTrue(day.isEnding(end.minus(Duration.ofHours(5))));
  }

  @Test
  void certificatesHaveTheKeyIdentifiersThatStrictVerifiersDemand() throws Exception {
    Path keys = keys("keys", Duration.ofDays(1));
    for (String file : List.of("ca.pem", "server.pem", "operator.pem", "client.pem")) {
      try (InputStream in = Files.newInputStream(keys.resolve(file))) {
        var read =
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        assertNotNull(read.getExtensionValue(Extension.subjectKeyIdentifier.getId()), file);
        assertNotNull(read.getExtensionValue(Extension.authorityKeyIdentifier.getId()), file);
      }
    }
  }

  @Test
  void aGatewaysKeysCannotPassForAServer() throws Exception {
    Path keys = keys("keys", Duration.ofDays(1));
    Security gateway = new Security(Tls.load(keys, Rights.GATEWAY), false);
    RealEnvironment env = loops.start(loops.options(address, null, gateway));
    Loops.on(env, () -> Loops.echo(env));
    String ending = next(dial(Tls.load(keys, Rights.CLIENT)).endings);
    assertTrue(ending.contains("no server's certificate"), ending);
  }

  @Test
  @ExpectedToFail(
      value = "only new connections use new keys",
      withExceptions = AssertionError.class)
  void aConnectionEndsOnceItsAuthorityIsNoLongerTrusted() throws Exception {
    Path old = keys("old", Duration.ofDays(1));
    Tls server = Tls.load(old, Rights.SERVER);
    RealEnvironment env = loops.start(loops.options(address, null, new Security(server, false)));
    Loops.on(env, () -> Loops.echo(env));
    Path copy = Files.createDirectory(scratch.resolve("copy"));
    for (String file : List.of("ca.pem", "client.pem", "client.key")) {
      Files.copy(old.resolve(file), copy.resolve(file));
    }
    Loops.Heard holder = dial(Tls.load(copy, Rights.CLIENT));
    next(holder.frames);

    Instant oldEnd = server.expiries().get("ca.pem");
    Path fresh = keys("fresh", Duration.ofDays(2));
    for (String file : List.of("server.pem", "server.key", "ca.pem")) {
      Files.copy(fresh.resolve(file), old.resolve(file), REPLACE_EXISTING);
    }
    while (server.expiries().get("ca.pem").equals(oldEnd)) {
      Thread.sleep(50);
    }
    assertNotNull(holder.endings.poll(3, TimeUnit.SECONDS));
  }
}
