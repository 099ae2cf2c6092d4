package dev.hawser.server.host.security;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.JWSKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import dev.hawser.server.host.config.StartupException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the public keys that may have signed a token. They can be changed without a restart. Finding them may block. */
final class TokenKeys {
    /** No shared secrets, with which every server could sign tokens, and no "none". */
    static final Set<JWSAlgorithm> ALGORITHMS =
            Set.copyOf(Stream.concat(JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
                    .toList());

    /** How long the last keys serve while their source fails. */
    static final Duration OUTAGE = Duration.ofDays(1);

    private TokenKeys() {}

    /** Takes an address or a file with a key set, or a file with one public key in PEM. */
    static JWSKeySelector<SecurityContext> at(URI location, Path dataFolder) {
        try {
            return "file".equals(location.getScheme())
                    ? new KeyFile(Path.of(location))
                    : new FetchedKeys(location, dataFolder);
        } catch (IOException | IllegalArgumentException wrong) {
            throw new StartupException(
                    "Cannot read token keys from " + location + ", which must hold a JWKS, or an RSA or EC public key"
                            + " in PEM: " + wrong.getMessage(),
                    wrong);
        }
    }
}
