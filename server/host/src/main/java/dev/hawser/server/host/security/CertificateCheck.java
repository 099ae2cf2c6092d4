package dev.hawser.server.host.security;

import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds what other servers would hold against this one's certificate. */
final class CertificateCheck {
    private CertificateCheck() {}

    /** Returns when the last path from the certificate to an authority expires. */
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
        // The validator ignores an authority's dates, and takes any of those with one name and key. So each is tried
        // alone.
        Instant latest = null;
        GeneralSecurityException flaw = new CertificateException("none of the authorities has signed it");
        for (X509Certificate anchor : authorities) {
            for (int length = 1; length <= chain.size(); length++) {
                X509Certificate last = chain.get(length - 1);
                if (last.equals(anchor) || last.getIssuerX500Principal().equals(anchor.getSubjectX500Principal())) {
                    try {
                        Instant expiry = validate(chain.subList(0, length), anchor);
                        latest = latest == null || expiry.isAfter(latest) ? expiry : latest;
                    } catch (CertPathValidatorException invalid) {
                        flaw = invalid;
                    }
                }
            }
        }
        if (latest == null) {
            throw flaw;
        }
        return latest;
    }

    /** Returns when the first link of the path expires, its authority included. */
    private static Instant validate(List<X509Certificate> path, X509Certificate anchor)
            throws GeneralSecurityException {
        var parameters = new PKIXParameters(Set.of(new TrustAnchor(anchor, null)));
        parameters.setRevocationEnabled(false);
        var belowAnchor = path.stream().takeWhile(link -> !link.equals(anchor)).toList();
        CertPathValidator.getInstance("PKIX")
                .validate(CertificateFactory.getInstance("X.509").generateCertPath(belowAnchor), parameters);
        return Stream.concat(path.stream(), Stream.of(anchor))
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
