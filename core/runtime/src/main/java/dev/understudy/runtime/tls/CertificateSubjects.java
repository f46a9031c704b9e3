package dev.understudy.runtime.tls;

import dev.understudy.env.Identity;
import dev.understudy.env.Rights;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * How a certificate's subject says who holds it. One organizational unit names a role. A server's
 * may have a second, such as {@code node:7}. Released clients look only for the first.
 */
public final class CertificateSubjects {
  static final List<Rights> ROLES =
      List.of(Rights.CLIENT, Rights.OPERATOR, Rights.SERVER, Rights.GATEWAY);

  private static final Pattern PROCESS = Pattern.compile("(node|manager):([0-9]{1,9})");

  private CertificateSubjects() {}

  public static String of(Identity holder) {
    return (holder.rights().namesItsHolder() ? "OU=server," : "")
        + ("OU=" + holder + ",CN=Understudy " + holder);
  }

  public static Identity read(String subject) throws SSLPeerUnverifiedException {
    List<String> units = unitsOf(subject);
    for (String unit : units) {
      for (Rights role : ROLES) {
        if (Identity.any(role).toString().equals(unit)) {
          return role == Rights.SERVER ? serverNamedIn(units) : Identity.any(role);
        }
      }
    }
    throw new SSLPeerUnverifiedException(
        "the certificate of '" + subject + "' has no OU of client, gateway, operator or server");
  }

  private static Identity serverNamedIn(List<String> units) throws SSLPeerUnverifiedException {
    for (String unit : units) {
      Matcher process = PROCESS.matcher(unit);
      if (process.matches()) {
        return new Identity(
            Rights.valueOf(process.group(1).toUpperCase(Locale.ROOT)),
            Integer.parseInt(process.group(2)));
      } else if (unit.startsWith("node:") || unit.startsWith("manager:")) {
        throw new SSLPeerUnverifiedException("the certificate's OU '" + unit + "' names no id");
      }
    }
    return Identity.any(Rights.SERVER);
  }

  private static List<String> unitsOf(String subject) throws SSLPeerUnverifiedException {
    try {
      return new LdapName(subject)
          .getRdns().stream()
              .filter(part -> part.getType().equalsIgnoreCase("OU"))
              .map(part -> part.getValue().toString())
              .toList();
    } catch (InvalidNameException bad) {
      throw new SSLPeerUnverifiedException("unreadable certificate subject: " + bad.getMessage());
    }
  }
}
