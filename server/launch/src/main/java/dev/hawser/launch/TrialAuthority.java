package dev.hawser.launch;

import dev.hawser.server.host.security.ServerTls;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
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

/** A certificate authority whose key is never written down, so that nobody can issue in its name later. */
final class TrialAuthority {
    private static final X500Name NAME = new X500Name("CN=Hawser trial authority");
    private static final Duration LIFE = Duration.ofDays(365);
    private static final Duration CLOCK_SLACK = Duration.ofDays(1);

    private final KeyPair keys = newKeys();

    TrialAuthority() throws GeneralSecurityException {}

    void writeCertificate(Path file) throws IOException, GeneralSecurityException {
        writeCertificate(file, LIFE);
    }

    void writeCertificate(Path file, Duration life) throws IOException, GeneralSecurityException {
        sign(
                draft(NAME, keys, life)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                file);
    }

    /** Writes {@code name.pem} and {@code name.key}. */
    void issue(String name, List<String> hosts, boolean forServer, Path folder)
            throws IOException, GeneralSecurityException {
        KeyPair subjectKeys = newKeys();
        var purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        sign(
                draft(new X500Name("CN=Hawser trial " + name), subjectKeys, LIFE)
                        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                        .addExtension(Extension.subjectAlternativeName, false, names(hosts, forServer)),
                folder.resolve(name + ".pem"));
        writeSecret(
                folder.resolve(name + ".key"),
                pem("PRIVATE KEY", subjectKeys.getPrivate().getEncoded()));
    }

    /** Writes a file that only its owner can read. */
    static void writeSecret(Path file, String content) throws IOException {
        if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
        Files.writeString(file, content);
    }

    private static GeneralNames names(List<String> hosts, boolean forServer) {
        List<GeneralName> names = new ArrayList<>();
        Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hosts.stream())
                .forEach(host -> {
                    boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
                    names.add(new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host));
                });
        if (forServer) {
            names.add(new GeneralName(GeneralName.uniformResourceIdentifier, ServerTls.SERVER_URI));
        }
        return new GeneralNames(names.toArray(GeneralName[]::new));
    }

    private X509v3CertificateBuilder draft(X500Name subject, KeyPair subjectKeys, Duration life)
            throws IOException, GeneralSecurityException {
        var identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        NAME,
                        new BigInteger(128, new SecureRandom()),
                        Date.from(Instant.now().minus(CLOCK_SLACK)),
                        Date.from(Instant.now().plus(life)),
                        subject,
                        subjectKeys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        identifiers.createSubjectKeyIdentifier(subjectKeys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private void sign(X509v3CertificateBuilder draft, Path file) throws IOException, GeneralSecurityException {
        try {
            var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
            Files.writeString(file, pem("CERTIFICATE", draft.build(signer).getEncoded()));
        } catch (OperatorCreationException failure) {
            throw new GeneralSecurityException(failure);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static String pem(String type, byte[] content) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + type + "-----\n" + lines + "\n-----END " + type + "-----\n";
    }
}
