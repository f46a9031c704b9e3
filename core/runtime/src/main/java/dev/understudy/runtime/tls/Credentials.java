package dev.understudy.runtime.tls;

import static java.util.stream.Collectors.toSet;

import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.Tls;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** One role's keys as they were at one moment, ready for use. */
public final class Credentials {
  private static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
  private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";
  private static final String ANY_USE = "2.5.29.37.0";
  private static final int DIGITAL_SIGNATURE_BIT = 0;

  private static final Duration LONGEST_NOTICE = Duration.ofDays(30);

  public final SslContext accepting;
  public final SslContext acceptingAnyone;
  public final SslContext dialing;

  /** The first to expire among the role's own certificates. */
  public final Term own;

  /** The last to expire among the authorities, since an old one may be kept beside a new one. */
  public final Term authority;

  private final PrivateKey key;
  private final X509Certificate[] chain;
  private final X509Certificate[] authorities;

  /** What the three files hold. */
  public record Pem(Path certificateFile, byte[] authority, byte[] certificate, byte[] key) {
    public static Pem read(Path directory, String role) {
      Path certificate = directory.resolve(role + ".pem");
      return new Pem(
          certificate,
          bytesOf(directory.resolve(Tls.AUTHORITY + ".pem")),
          bytesOf(certificate),
          bytesOf(directory.resolve(role + ".key")));
    }

    /** The same pair, with what {@code ca.pem} holds now. */
    public Pem withLatestAuthority() {
      Path file = certificateFile.resolveSibling(Tls.AUTHORITY + ".pem");
      return new Pem(certificateFile, bytesOf(file), certificate, key);
    }

    private static byte[] bytesOf(Path file) {
      try {
        return Files.readAllBytes(file);
      } catch (IOException failure) {
        throw new SetupException(
            "cannot read " + file + " (`understudy keys DIR` makes the keys)", failure);
      }
    }

    public boolean isSameAs(Pem other) {
      return Arrays.equals(authority, other.authority)
          && Arrays.equals(certificate, other.certificate)
          && Arrays.equals(key, other.key);
    }
  }

  /** When a file's certificate is valid. */
  public record Term(Path file, Instant start, Instant end) {
    public boolean isOver(Instant now) {
      return now.isAfter(end);
    }

    /** Short-lived certificates are renewed well before their last quarter, and need no warning. */
    public boolean isEnding(Instant now) {
      Duration left = Duration.between(now, end);
      return left.compareTo(LONGEST_NOTICE) < 0
          && left.multipliedBy(4).compareTo(Duration.between(start, end)) < 0;
    }

    public String describe(Instant now) {
      return "the certificate in %s %s at %s"
          .formatted(file, isOver(now) ? "expired" : "expires", end);
    }
  }

  /** Throws {@link SetupException} unless the files make a usable set. */
  public static Credentials of(Pem pem) {
    Credentials made = evenIfExpired(pem);
    Instant now = Instant.now();
    if (made.own.isOver(now)) {
      throw new SetupException(made.own.describe(now) + ": put a new one and its key there");
    }
    return made;
  }

  public static Credentials evenIfExpired(Pem pem) {
    try {
      return new Credentials(pem);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException bad) {
      throw new SetupException(
          "cannot use the keys in " + pem.certificateFile().getParent() + ": " + bad.getMessage(),
          bad);
    }
  }

  private Credentials(Pem pem) throws GeneralSecurityException, IOException {
    Path authorityFile = pem.certificateFile().resolveSibling(Tls.AUTHORITY + ".pem");
    chain = certificates(pem.certificate(), pem.certificateFile());
    authorities = certificates(pem.authority(), authorityFile);
    // The JDK's own form of the key, whichever provider has parsed it.
    key =
        KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm())
            .generatePrivate(
                new PKCS8EncodedKeySpec(
                    KeyReader.read(new ByteArrayInputStream(pem.key())).getEncoded()));
    requireKeyFits(pem.certificateFile());
    own = termsByEnd(chain, pem.certificateFile()).get(0);
    authority = termsByEnd(authorities, authorityFile).get(authorities.length - 1);
    accepting = listener(ClientAuth.REQUIRE);
    acceptingAnyone = listener(ClientAuth.OPTIONAL);
    dialing = dialer().build();
  }

  /** Nodes move between hosts, so a dialer checks the other side's role instead of its name. */
  public SslContextBuilder dialer() {
    return SslContextBuilder.forClient()
        .keyManager(key, chain)
        .trustManager(authorities)
        .endpointIdentificationAlgorithm(null)
        .protocols("TLSv1.3");
  }

  private SslContext listener(ClientAuth demand) throws SSLException {
    return SslContextBuilder.forServer(key, chain)
        .trustManager(authorities)
        .clientAuth(demand)
        .protocols("TLSv1.3")
        .build();
  }

  /**
   * Throws {@link SetupException} for a new pair with which that holder could not work. A change of
   * the authorities alone always counts, and so may a pair whose own were never in {@code ca.pem}.
   */
  public void requireFitToReplace(Credentials earlier, Identity holder) {
    if (Arrays.equals(chain, earlier.chain)) {
      return;
    } else if (!trusts(List.of(chain)) && earlier.trusts(List.of(earlier.chain))) {
      throw new SetupException(
          own.file() + " is not valid yet, or lacks a chain to an authority in ca.pem");
    }
    requireRightsAndUses(chain[0], holder);
    if (!TrialHandshake.succeedsWith(acceptingAnyone)) {
      throw new SetupException("TLS cannot use the kind of key in " + own.file());
    }
  }

  private void requireRightsAndUses(X509Certificate certificate, Identity holder) {
    try {
      Identity named = CertificateSubjects.read(certificate.getSubjectX500Principal().getName());
      if (!passesFor(named, holder)) {
        throw new SetupException(own.file() + " names " + named + ", but this is " + holder);
      }
      boolean[] keyUsage = certificate.getKeyUsage();
      if (keyUsage != null && !keyUsage[DIGITAL_SIGNATURE_BIT]) {
        throw new SetupException(own.file() + " has a key usage without digitalSignature");
      }
      Rights rights = named.rights();
      List<String> needed =
          rights.isServer() || rights == Rights.GATEWAY
              ? List.of(CLIENT_AUTH, SERVER_AUTH)
              : List.of(CLIENT_AUTH);
      List<String> uses = certificate.getExtendedKeyUsage();
      if (uses != null && !uses.contains(ANY_USE) && !uses.containsAll(needed)) {
        throw new SetupException(own.file() + " lacks clientAuth, or the serverAuth to listen");
      }
    } catch (SSLPeerUnverifiedException | CertificateParsingException unfit) {
      throw new SetupException(own.file() + " cannot be used: " + unfit.getMessage());
    }
  }

  private static boolean passesFor(Identity named, Identity holder) {
    return named.equals(holder)
        || holder.rights() == Rights.CLIENT
        || (holder.rights() == Rights.GATEWAY && named.rights().isServer())
        || (holder.rights().namesItsHolder() && named.rights() == Rights.SERVER);
  }

  boolean keepsAuthoritiesOf(Credentials earlier) {
    return List.of(authorities).containsAll(List.of(earlier.authorities));
  }

  /** Whether a handshake would accept these certificates now, for one use or another. */
  boolean trusts(List<Certificate> presented) {
    X509CertSelector own = new X509CertSelector();
    own.setCertificate((X509Certificate) presented.get(0));
    try {
      PKIXBuilderParameters search =
          new PKIXBuilderParameters(
              Arrays.stream(authorities).map(each -> new TrustAnchor(each, null)).collect(toSet()),
              own);
      search.setRevocationEnabled(false);
      search.addCertStore(
          CertStore.getInstance("Collection", new CollectionCertStoreParameters(presented)));
      CertPathBuilder.getInstance("PKIX").build(search);
      return true;
    } catch (GeneralSecurityException untrusted) {
      return false;
    }
  }

  /** The files are replaced one by one, so a reader can see a new one beside an old one. */
  private void requireKeyFits(Path certificateFile) throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(chain[0].getPublicKey());
    if (!signature.verify(signed)) {
      throw new KeyException("the key does not belong to " + certificateFile.getFileName());
    }
  }

  private static X509Certificate[] certificates(byte[] pem, Path file)
      throws GeneralSecurityException {
    X509Certificate[] all =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(pem))
            .toArray(X509Certificate[]::new);
    if (all.length == 0) {
      throw new KeyException(file.getFileName() + " holds no certificate");
    }
    return all;
  }

  private static List<Term> termsByEnd(X509Certificate[] certificates, Path file) {
    return Arrays.stream(certificates)
        .map(
            each -> new Term(file, each.getNotBefore().toInstant(), each.getNotAfter().toInstant()))
        .sorted(Comparator.comparing(Term::end))
        .toList();
  }

  /** Netty offers its reader of keys only to subclasses. */
  private abstract static class KeyReader extends SslContext {
    static PrivateKey read(InputStream pem) throws GeneralSecurityException, IOException {
      return toPrivateKey(pem, null);
    }
  }
}
