package dev.hawser.spring;

import java.io.File;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The settings under {@code hawser}.
 *
 * @param addresses Servers to connect to, each as host:port.
 * @param onlyGivenAddresses Whether to keep to the given addresses, as is right behind a proxy. Otherwise the cluster's
 *     other servers are tried too.
 * @param connectTimeout How long the application's start waits for a server before it fails.
 * @param deadline How long a transaction or other call may take, reruns included.
 * @param tls Whether to use TLS with the authorities that the JVM trusts.
 * @param trust PEM file with the authorities to trust, as a path or a location such as classpath:ca.pem.
 *     Setting it turns TLS on.
 * @param token Access token.
 * @param tokenFile File that holds the access token. It is read again before the token expires.
 */
@ConfigurationProperties("hawser")
public record HawserProperties(
        @DefaultValue("127.0.0.1:7400") List<String> addresses,
        // Off by default, so that a process outlives the gateways that it was given. It spares the dials to addresses
        // that cannot be reached; that gain was not measured. Turn it on behind a proxy. No journal entry is about this
        // switch; journal/decisions/gateway/gateway-affinity.md tells how gateways are chosen.
        @DefaultValue("false") boolean onlyGivenAddresses,
        @DefaultValue("10s") Duration connectTimeout,
        @DefaultValue("10s") Duration deadline,
        // Off by default, as it needs a cluster with certificates. It gains privacy and lets a token be sent; that gain
        // was not measured. Turn it on for a secured cluster whose authority the JVM trusts. Its cost is in
        // journal/runs/0.2.0/cost-of-tls.md.
        @DefaultValue("false") boolean tls,
        @Nullable String trust,
        @Nullable String token,
        @Nullable File tokenFile) {

    public HawserProperties {
        if (token != null && tokenFile != null) {
            throw new IllegalArgumentException("Set hawser.token or hawser.token-file, but not both.");
        }
    }

    /** Leaves out the token, which a record would print. */
    @Override
    public String toString() {
        return "HawserProperties" + addresses;
    }
}
