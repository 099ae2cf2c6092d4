package dev.hawser.server.host.security;

import dev.hawser.server.host.config.SecurityConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXCertPathValidatorResult;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds at start-up what other servers would hold against this one's certificate. */
final class CertificateCheck {
    private CertificateCheck() {}

    /** Returns when the first link of the chain expires, its authority included. */
    static Instant verify(SecurityConfig config) throws IOException, GeneralSecurityException {
        List<X509Certificate> chain = read(config.certificate());
        chain.get(0).checkValidity();
        if (!ServerTls.namesServer(chain.get(0))) {
            throw new CertificateException("it lacks the subject alternative name URI:" + ServerTls.SERVER_URI);
        }
        List<X509Certificate> authorities = read(config.authority());
        var parameters = new PKIXParameters(authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
        parameters.setRevocationEnabled(false);
        var belowAuthority = chain.stream().takeWhile(link -> !authorities.contains(link));
        var result = (PKIXCertPathValidatorResult) CertPathValidator.getInstance("PKIX")
                .validate(
                        CertificateFactory.getInstance("X.509").generateCertPath(belowAuthority.toList()), parameters);
        return Stream.concat(chain.stream(), Stream.of(result.getTrustAnchor().getTrustedCert()))
                .map(link -> link.getNotAfter().toInstant())
                .min(Instant::compareTo)
                .orElseThrow();
    }

    private static List<X509Certificate> read(Path file) throws IOException, CertificateException {
        try (InputStream in = Files.newInputStream(file)) {
            var certificates = CertificateFactory.getInstance("X.509").generateCertificates(in);
            if (certificates.isEmpty()) {
                throw new CertificateException(file + " holds no certificate");
            }
            return certificates.stream().map(X509Certificate.class::cast).toList();
        }
    }
}
