package dev.understudy.runtime;

import static dev.understudy.runtime.Loops.next;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.env.Address;
import dev.understudy.env.Connection;
import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.runtime.tls.CertificateSubjects;
import dev.understudy.runtime.tls.Credentials;
import dev.understudy.runtime.tls.Keys;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TlsTest {
  private static final Identity SERVER = Identity.any(Rights.SERVER);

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
  void aDialThatIsGivenUpIsNoFailureOfTlsButForeignKeysAre() throws Exception {
    Tls server = Tls.load(keys("own", Duration.ofDays(1)), Rights.SERVER);
    Loops.Heard heard = new Loops.Heard();
    Loops.accept(loops.start(loops.options(address, null, new Security(server, false))), heard);

    new Socket(address.host(), address.port()).close();
    assertEquals("BROKEN closed by the other side", next(heard.endings));

    dial(Tls.load(keys("foreign", Duration.ofDays(1)), Rights.CLIENT));
    String ending = next(heard.endings);
    assertTrue(ending.contains("TLS failed"), ending);
  }

  @Test
  void anExpiryIsNamedAndNewKeysAreTakenUpWithoutARestart() throws Exception {
    // These come first, since a JVM's first use of TLS can outlast the brief keys.
    Path fresh = keys("fresh", Duration.ofDays(1));
    Tls freshClient = Tls.load(fresh, Rights.CLIENT);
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
    assertEquals(7, next(dial(freshClient).frames).length);
  }

  @Test
  void aNewPairIsNotTakenUpBeforeItsAuthorityButANewAuthorityAlwaysIs() throws Exception {
    Credentials.Pem old = Credentials.Pem.read(keys("old", Duration.ofDays(1)), "server");
    Credentials.Pem fresh = Credentials.Pem.read(keys("fresh", Duration.ofDays(1)), "server");
    Credentials inUse = Credentials.of(old);
    Path file = old.certificateFile();
    Credentials onlyPair =
        Credentials.of(
            new Credentials.Pem(file, old.authority(), fresh.certificate(), fresh.key()));

    assertThrows(SetupException.class, () -> onlyPair.requireFitToReplace(inUse, SERVER));
    Credentials.of(fresh).requireFitToReplace(inUse, SERVER);
    Credentials.of(new Credentials.Pem(file, fresh.authority(), old.certificate(), old.key()))
        .requireFitToReplace(inUse, SERVER);
  }

  @Test
  void aNewPairWhoseKeyTlsCannotUseIsNotTakenUp() throws Exception {
    Path keys = keys("keys", Duration.ofDays(1));
    Tls tls = Tls.load(keys, Rights.SERVER);
    Instant end = tls.expiries().get("server.pem");
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(521);
    KeyPair pair = generator.generateKeyPair();
    X500Name name = new X500Name("OU=server");
    Date yesterday = Date.from(Instant.now().minus(Duration.ofDays(1)));
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                yesterday,
                Date.from(end.plusSeconds(9)),
                name,
                pair.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()))
            .getEncoded();

    Files.writeString(
        keys.resolve("server.key"), pem("PRIVATE KEY", pair.getPrivate().getEncoded()));
    Files.writeString(keys.resolve("server.pem"), pem("CERTIFICATE", certificate));
    Files.writeString(
        keys.resolve("ca.pem"), pem("CERTIFICATE", certificate), StandardOpenOption.APPEND);
    Credentials.of(Credentials.Pem.read(keys, "server"));
    Thread.sleep(3000);

    assertEquals(end, tls.expiries().get("server.pem"));
  }

  @Test
  void aNewPairMustNameItsRightsAndAllowWhatTheyNeed() throws Exception {
    KeyPurposeId dial = KeyPurposeId.id_kp_clientAuth;
    KeyPurposeId listen = KeyPurposeId.id_kp_serverAuth;
    Credentials server = selfSigned("OU=server");

    for (Credentials unfit :
        List.of(
            selfSigned("CN=server"),
            selfSigned("OU=server", dial),
            selfSigned("OU=server", listen))) {
      assertThrows(SetupException.class, () -> unfit.requireFitToReplace(server, SERVER));
    }
    selfSigned("OU=server", dial, listen).requireFitToReplace(server, SERVER);
    selfSigned("OU=gateway").requireFitToReplace(server, Identity.any(Rights.GATEWAY));
    selfSigned("OU=client", dial)
        .requireFitToReplace(selfSigned("OU=client"), Identity.any(Rights.CLIENT));
  }

  @Test
  void aNewPairThatNamesAnotherHolderIsNotTakenUp() throws Exception {
    Identity node = new Identity(Rights.NODE, 1);
    Credentials inUse = selfSigned(CertificateSubjects.of(node));
    for (String other :
        List.of("OU=client", "OU=gateway", "OU=server,OU=node:2", "OU=server,OU=manager:1")) {
      Credentials unfit = selfSigned(other);
      assertThrows(SetupException.class, () -> unfit.requireFitToReplace(inUse, node), other);
    }
    selfSigned("OU=server").requireFitToReplace(inUse, node);
    selfSigned(CertificateSubjects.of(node)).requireFitToReplace(selfSigned("OU=server"), node);

    Credentials client = selfSigned("OU=client");
    for (Rights role : List.of(Rights.GATEWAY, Rights.OPERATOR)) {
      Credentials own = selfSigned(CertificateSubjects.of(Identity.any(role)));
      assertThrows(SetupException.class, () -> client.requireFitToReplace(own, Identity.any(role)));
      own.requireFitToReplace(client, Identity.any(Rights.CLIENT));
    }
  }

  /** The trial handshake finds this out only where TLS is BoringSSL's, and not the JDK's. */
  @Test
  void aNewPairWhoseKeyMayNotSignIsNotTakenUp() throws Exception {
    Credentials inUse = selfSigned("OU=server");
    Credentials unfit = selfSigned("OU=server", KeyUsage.keyEncipherment);

    var refusal =
        assertThrows(SetupException.class, () -> unfit.requireFitToReplace(inUse, SERVER));
    assertTrue(refusal.getMessage().contains("digitalSignature"), refusal.getMessage());
    selfSigned("OU=server", KeyUsage.digitalSignature).requireFitToReplace(inUse, SERVER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "mismatched", "unchained"})
  void newAuthoritiesCountBesideAPairThatIs(String flaw) throws Exception {
    Path keys = keys("keys", Duration.ofDays(1));
    Path fresh = keys("fresh", Duration.ofDays(2));
    Path foreign = keys("foreign", Duration.ofDays(3));
    Tls tls = Tls.load(keys, Rights.SERVER);
    Map<String, Instant> before = tls.expiries();
    switch (flaw) {
      case "missing" -> Files.delete(keys.resolve("server.key"));
      case "mismatched" -> copy(fresh, keys, "server.pem");
      default -> copy(foreign, keys, "server.pem", "server.key");
    }
    copy(fresh, keys, "ca.pem");

    while (tls.expiries().equals(before)) {
      Thread.sleep(20);
    }
    Thread.sleep(1500);

    assertEquals(before.get("server.pem"), tls.expiries().get("server.pem"));
    copy(fresh, keys, "server.pem", "server.key");
    while (!tls.expiries().equals(Tls.load(fresh, Rights.SERVER).expiries())) {
      Thread.sleep(200);
    }
  }

  private static Credentials selfSigned(String subject, KeyPurposeId... uses) throws Exception {
    return selfSigned(subject, 0, uses);
  }

  private static Credentials selfSigned(String subject, int keyUsage, KeyPurposeId... uses)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair pair = generator.generateKeyPair();
    X500Name name = new X500Name(subject);
    Date tomorrow = Date.from(Instant.now().plus(Duration.ofDays(1)));
    var builder =
        new JcaX509v3CertificateBuilder(
            name, BigInteger.ONE, Date.from(Instant.EPOCH), tomorrow, name, pair.getPublic());
    if (uses.length > 0) {
      builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses));
    }
    if (keyUsage != 0) {
      builder.addExtension(Extension.keyUsage, true, new KeyUsage(keyUsage));
    }
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate());
    byte[] certificate = pem("CERTIFICATE", builder.build(signer).getEncoded()).getBytes(UTF_8);
    byte[] key = pem("PRIVATE KEY", pair.getPrivate().getEncoded()).getBytes(UTF_8);
    return Credentials.of(
        new Credentials.Pem(Path.of("keys", "own.pem"), certificate, certificate, key));
  }

  private static String pem(String kind, byte[] encoded) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(kind, Base64.getMimeEncoder().encodeToString(encoded), kind);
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

  @Test
  void aDialerLeavesAListenerThatItNoLongerTrusts() throws Exception {
    Path old = keys("old", Duration.ofDays(1));
    Path fresh = keys("fresh", Duration.ofDays(1));
    Security listener = new Security(Tls.load(old, Rights.SERVER), false);
    RealEnvironment env = loops.start(loops.options(address, null, listener));
    Loops.on(env, () -> Loops.echo(env));
    Path own = Files.createDirectory(scratch.resolve("own"));
    copy(old, own, "ca.pem", "client.pem", "client.key");
    Loops.Heard dialer = dial(Tls.load(own, Rights.CLIENT));
    next(dialer.frames);
    copy(fresh, own, "ca.pem");
    assertEquals("BROKEN its certificate is no longer trusted", next(dialer.endings));
  }

  @Test
  void aConnectionUnderAnAuthorityThatStaysOutlivesTheOthers() throws Exception {
    Path old = keys("old", Duration.ofDays(1));
    Path fresh = keys("fresh", Duration.ofDays(1));
    Path own = Files.createDirectory(scratch.resolve("own"));
    copy(fresh, own, "server.pem", "server.key");
    String freshAuthority = Files.readString(fresh.resolve("ca.pem"));
    String both = Files.readString(old.resolve("ca.pem")) + freshAuthority;
    Files.writeString(own.resolve("ca.pem"), both);
    Files.writeString(old.resolve("ca.pem"), both);
    Security listener = new Security(Tls.load(own, Rights.SERVER), false);
    RealEnvironment env = loops.start(loops.options(address, null, listener));
    Loops.on(env, () -> Loops.echo(env));
    Loops.Heard renewed = dial(Tls.load(fresh, Rights.CLIENT));
    Loops.Heard outdated = dial(Tls.load(old, Rights.CLIENT));
    next(renewed.frames);
    next(outdated.frames);
    Files.writeString(own.resolve("ca.pem"), freshAuthority);
    next(outdated.endings);
    assertNull(renewed.endings.poll(1, TimeUnit.SECONDS));
  }

  @Test
  void aNodeProvesItsIdUnlessItHasOnlyTheSharedPair() throws Exception {
    Path keys = scratch.resolve("keys");
    Keys.generate(keys, List.of("localhost"), Duration.ofDays(1), 2, 1);
    Identity manager = new Identity(Rights.MANAGER, 0);
    Security listener = new Security(Tls.load(keys, manager), false);
    RealEnvironment env = loops.start(loops.options(address, null, listener));
    BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    Loops.Heard heard = new Loops.Heard();
    Loops.on(
        env,
        () ->
            env.network()
                .listen(
                    connection -> {
                      accepted.add(connection);
                      return heard;
                    }));
    Identity named = new Identity(Rights.NODE, 1);
    dial(Tls.load(keys, named));
    next(heard.frames);
    assertEquals(named, env.call(next(accepted)::identity).join());
    dial(Tls.load(keys, new Identity(Rights.NODE, 2)));
    next(heard.frames);
    assertEquals(Identity.any(Rights.SERVER), env.call(next(accepted)::identity).join());
  }

  @Test
  void aGatewayOnTheServersPairTakesUpItsOwnWithoutARestart() throws Exception {
    Path keys = keys("keys", Duration.ofDays(1));
    Path own = Files.createDirectory(scratch.resolve("own"));
    copy(keys, own, "ca.pem", "server.pem", "server.key");
    Tls gateway = Tls.load(own, Rights.GATEWAY);
    assertTrue(gateway.expiries().containsKey("server.pem"));
    copy(keys, own, "gateway.key", "gateway.pem");
    while (!gateway.expiries().containsKey("gateway.pem")) {
      Thread.sleep(20);
    }
  }

  @Test
  void aNodesSubjectKeepsTheUnitThatReleasedClientsDemand() {
    assertTrue(CertificateSubjects.of(new Identity(Rights.NODE, 1)).startsWith("OU=server,"));
  }

  @Test
  void aMistypedIdDoesNotMakeACertificateThatPassesForAll() {
    assertThrows(
        SSLPeerUnverifiedException.class, () -> CertificateSubjects.read("OU=server,OU=node:one"));
  }

  private static void copy(Path from, Path to, String... files) throws IOException {
    for (String file : files) {
      Files.copy(from.resolve(file), to.resolve(file), REPLACE_EXISTING);
    }
  }
}
