package turntable.cli.cluster;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority. Everything is PEM text. */
record Authority(String certificate, String privateKey) {
  private static final X500Name NAME = new X500Name("CN=Turntable cluster authority");
  private static final Duration LIFE = Duration.ofDays(3_650);

  /** So that a machine whose clock is behind still accepts it. */
  private static final Duration BACKDATING = Duration.ofDays(2);

  record Issued(String certificate, String privateKey) {}

  static Authority create() throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    return new Authority(
        sign(
            draft(NAME, keys)
                .addExtension(
                    Extension.subjectKeyIdentifier,
                    false,
                    new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
            keys.getPrivate()),
        pem(new JcaPKCS8Generator(keys.getPrivate(), null).generate()));
  }

  Issued issue(List<String> hosts) throws IOException, GeneralSecurityException {
    KeyPair keys = newKeys();
    GeneralNames names =
        new GeneralNames(
            hosts.stream()
                .map(host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
                .toArray(GeneralName[]::new));
    try (PEMParser parser = new PEMParser(new StringReader(certificate + privateKey))) {
      X509CertificateHolder own = (X509CertificateHolder) parser.readObject();
      return new Issued(
          sign(
              draft(new X500Name("CN=Turntable machine"), keys)
                  .addExtension(Extension.subjectAlternativeName, false, names)
                  // Python refuses a certificate without this.
                  .addExtension(
                      Extension.authorityKeyIdentifier,
                      false,
                      new JcaX509ExtensionUtils()
                          .createAuthorityKeyIdentifier(own.getSubjectPublicKeyInfo())),
              new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parser.readObject())),
          pem(new JcaPKCS8Generator(keys.getPrivate(), null).generate()));
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(X500Name subject, KeyPair keys) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        NAME,
        new BigInteger(127, new SecureRandom()),
        Date.from(now.minus(BACKDATING)),
        Date.from(now.plus(LIFE)),
        subject,
        keys.getPublic());
  }

  private static String sign(X509v3CertificateBuilder draft, PrivateKey signer)
      throws IOException, GeneralSecurityException {
    try {
      return pem(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static String pem(Object object) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }
}
