package dev.hawser.server.host.security;

import java.io.InputStream;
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

/** Finds what other servers would hold against this one's certificate. */
final class CertificateCheck {
    private CertificateCheck() {}

    /** Returns when the first link of the chain expires, its authority included. */
    static Instant verify(InputStream certificate, InputStream authority) throws GeneralSecurityException {
        List<X509Certificate> chain = read(certificate, "certificate");
        if (chain.get(0).getNotAfter().toInstant().isBefore(Instant.now())) {
            throw new CertificateException(
                    "it has expired, at " + chain.get(0).getNotAfter().toInstant());
        }
        chain.get(0).checkValidity();
        if (!ServerTls.namesServer(chain.get(0))) {
            throw new CertificateException("it lacks the subject alternative name URI:" + ServerTls.SERVER_URI);
        }
        List<X509Certificate> authorities = read(authority, "authority");
        var parameters = new PKIXParameters(
                authorities.stream().map(each -> new TrustAnchor(each, null)).collect(Collectors.toSet()));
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

    private static List<X509Certificate> read(InputStream pem, String setting) throws CertificateException {
        var certificates = CertificateFactory.getInstance("X.509").generateCertificates(pem);
        if (certificates.isEmpty()) {
            throw new CertificateException("the file of '" + setting + "' holds no certificate");
        }
        return certificates.stream().map(X509Certificate.class::cast).toList();
    }
}
