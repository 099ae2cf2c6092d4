package dev.hawser.server.host.security;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyConverter;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The public keys that one text holds, as a key set in JSON or as one key in PEM. */
record KeySet(String text, Set<Key> all, Function<JWSHeader, List<Key>> selector) {
    static final KeySet EMPTY = new KeySet("", Set.of(), header -> List.of());

    /** None uses a shared secret, with which every server could sign tokens. */
    static final Set<JWSAlgorithm> ALGORITHMS = Stream.concat(
                    JWSAlgorithm.Family.RSA.stream(), JWSAlgorithm.Family.EC.stream())
            .collect(Collectors.toUnmodifiableSet());

    private static final Logger LOG = LoggerFactory.getLogger(KeySet.class);

    static KeySet parse(String text) throws ParseException, GeneralSecurityException {
        if (text.contains("BEGIN PUBLIC KEY")) {
            Key key = parsePem(text);
            return new KeySet(text, Set.of(key), header -> List.of(key));
        }
        JWKSet set = usableKeysOf(text);
        return new KeySet(
                text,
                Set.copyOf(KeyConverter.toJavaKeys(set.getKeys())),
                header -> KeyConverter.toJavaKeys(new JWKSelector(JWKMatcher.forJWSHeader(header)).select(set)));
    }

    /** Leaves out each key that cannot be parsed, as section 5 of RFC 7517 asks, and all that is private. */
    @SuppressWarnings("unchecked") // The members of a JSON object are named by strings.
    static JWKSet usableKeysOf(String json) throws ParseException {
        List<Object> listed = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(json), "keys");
        if (listed == null) {
            throw new ParseException("a key set must have the member \"keys\"", 0);
        }
        List<JWK> usable = new ArrayList<>();
        for (Object key : listed) {
            try {
                usable.add(JWK.parse((Map<String, Object>) key));
            } catch (ParseException | RuntimeException unusable) {
                LOG.debug("A key of the set is skipped: {}", unusable.toString());
            }
        }
        return new JWKSet(usable).toPublicJWKSet();
    }

    /** Takes a set in JSON. */
    KeySet without(Predicate<Key> isUnwanted) {
        try {
            return parse(new JWKSet(usableKeysOf(text).getKeys().stream()
                            .filter(key -> KeyConverter.toJavaKeys(List.of(key)).stream()
                                    .noneMatch(isUnwanted))
                            .toList())
                    .toString());
        } catch (ParseException | GeneralSecurityException impossible) {
            throw new IllegalStateException("it has been parsed before", impossible);
        }
    }

    /** Returns the keys that may have signed a token, whose algorithm is one of the {@link #ALGORITHMS}. */
    List<Key> candidates(JWSHeader header) {
        JWSAlgorithm algorithm = header.getAlgorithm();
        // A thumbprint in the header is left out, as a set need not repeat it.
        return selector.apply(
                new JWSHeader.Builder(algorithm).keyID(header.getKeyID()).build());
    }

    private static Key parsePem(String text) throws GeneralSecurityException {
        var encoded = new X509EncodedKeySpec(Base64.getMimeDecoder().decode(text.replaceAll("-----[A-Z ]+-----", "")));
        try {
            return KeyFactory.getInstance("RSA").generatePublic(encoded);
        } catch (InvalidKeySpecException notRsa) {
            return KeyFactory.getInstance("EC").generatePublic(encoded);
        }
    }
}
