package dev.understudy.runtime.tls;

import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import dev.understudy.runtime.SetupException;
import dev.understudy.runtime.Tls;
import dev.understudy.runtime.disk.DurableFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Makes the files that {@link Tls} reads. The authority's private key is never stored, so nobody
 * can issue further certificates under it.
 */
public final class Keys {
  private final SecureRandom random = new SecureRandom();
  private final X500Name issuer =
      new X500Name("CN=Understudy authority " + Long.toHexString(random.nextLong()));
  private final KeyPair authority = newPair();
  private final JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
  private final Path directory;
  private final Duration validity;

  private Keys(Path directory, Duration validity) throws GeneralSecurityException {
    this.directory = directory;
    this.validity = validity;
  }

  /** Makes only the pair of each role. */
  public static void generate(Path directory, List<String> hosts, Duration validity)
      throws IOException {
    generate(directory, hosts, validity, 0, 0);
  }

  /**
   * Also makes a pair for each node and manager whose id is below the given number.
   *
   * @param hosts go into listeners' certificates, for browsers and other tools that check names
   */
  public static void generate(
      Path directory, List<String> hosts, Duration validity, int nodes, int managers)
      throws IOException {
    if (DurableFiles.exists(directory.resolve(Tls.AUTHORITY + ".pem"))) {
      throw new SetupException(directory + " already holds keys; name a new directory");
    }
    DurableFiles.createDirectories(directory);
    try {
      Keys keys = new Keys(directory, validity);
      for (Rights role : CertificateSubjects.ROLES) {
        keys.writePair(Identity.any(role), hosts);
      }
      for (int id = 0; id < nodes; id++) {
        keys.writePair(new Identity(Rights.NODE, id), hosts);
      }
      for (int id = 0; id < managers; id++) {
        keys.writePair(new Identity(Rights.MANAGER, id), hosts);
      }
      // It comes last, since it marks the set as complete.
      keys.writeAuthority();
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException("cannot make keys: " + failure.getMessage(), failure);
    }
  }

  private void writeAuthority() throws IOException, OperatorCreationException {
    sign(
        Tls.AUTHORITY,
        draft(issuer, authority)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  private void writePair(Identity holder, List<String> hosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    String name = Tls.fileOf(holder);
    KeyPair pair = newPair();
    X509v3CertificateBuilder draft = draft(new X500Name(CertificateSubjects.of(holder)), pair);
    KeyPurposeId[] uses = {KeyPurposeId.id_kp_clientAuth};
    if (holder.rights().isServer() || holder.rights() == Rights.GATEWAY) {
      uses = new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
      GeneralName[] names = hosts.stream().map(Keys::hostName).toArray(GeneralName[]::new);
      draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    sign(name, draft.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses)));
    write(name + ".key", "PRIVATE KEY", pair.getPrivate().getEncoded(), "rw-------");
  }

  private static GeneralName hostName(String host) {
    boolean numeric = NetUtil.createByteArrayFromIpAddressString(host) != null;
    return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private X509v3CertificateBuilder draft(X500Name subject, KeyPair pair) throws IOException {
    Instant now = Instant.now();
    // Valid since yesterday, for machines whose clocks are behind.
    Date from = Date.from(now.minus(Duration.ofDays(1)));
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, random),
            from,
            Date.from(now.plus(validity)),
            subject,
            pair.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions.createSubjectKeyIdentifier(pair.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(authority.getPublic()));
  }

  private void sign(String name, X509v3CertificateBuilder draft)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate());
    write(name + ".pem", "CERTIFICATE", draft.build(signer).getEncoded(), "rw-r--r--");
  }

  private void write(String name, String type, byte[] der, String permissions) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter pem = new PemWriter(text)) {
      pem.writeObject(new PemObject(type, der));
    }
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    DurableFiles.replace(
        directory.resolve(name), text.toString().getBytes(StandardCharsets.US_ASCII), mode);
  }

  private static KeyPair newPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
