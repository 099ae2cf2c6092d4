package dev.hawser.server.host.security;

import com.nimbusds.jose.HeaderParameterNames;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObject;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimNames;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.SharedKeys;
import dev.hawser.server.host.config.Roles;
import dev.hawser.server.host.config.SecurityConfig;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.Key;
import java.security.MessageDigest;
import java.text.ParseException;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks signed tokens on threads of its own, as a signature takes a millisecond. */
public final class JwtAuthenticator implements Authenticator, AutoCloseable {
    private static final int THREADS = 2;
    private static final int MAX_WAITING = 4_096;
    private static final Problem TOO_MANY =
            new Problem(Problem.Code.TRY_ELSEWHERE, "This gateway has too many tokens to check.");

    private static final JOSEObjectTypeVerifier<SecurityContext> TYPES = new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null);

    private static final DefaultJWTClaimsVerifier<SecurityContext> TIMES =
            new DefaultJWTClaimsVerifier<>(null, Set.of("exp"));

    /** The server itself. A subject's owner is a keyed hash, so none can be chosen to equal this. */
    private static final Identity SERVER = new Identity("hawser", 1, Identity.FOREVER, Identity.UNRESTRICTED.grants());

    /** It never leaves this process. */
    private final String ownToken = UUID.randomUUID() + "." + UUID.randomUUID();

    private final TokenKeys keys;
    private final Roles roles;
    private final @Nullable String issuer;
    private final String audience;
    private final Semaphore roomToAwaitKeys = new Semaphore(MAX_WAITING);
    private final ExecutorService helloCheckers = newCheckers("hawser-tokens");

    /** A renewal costs its sender nothing, and a hello cannot wait long. So they have separate queues. */
    private final ExecutorService renewalCheckers = newCheckers("hawser-renewals");

    private final Supplier<@Nullable Secret> clusterSecret;

    /** The supplier gives null until the server has joined its cluster. Nothing is saved in the folder before that. */
    public JwtAuthenticator(SecurityConfig config, Path dataFolder, Supplier<@Nullable Secret> clusterSecret) {
        this.clusterSecret = clusterSecret;
        keys = new TokenKeys(config.tokenKeys(), config.keysOutage(), dataFolder, () -> clusterSecret.get() != null);
        roles = config.roles();
        issuer = config.tokenIssuer();
        audience = config.tokenAudience();
    }

    private static ExecutorService newCheckers(String name) {
        return new ThreadPoolExecutor(
                THREADS,
                THREADS,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING),
                new DefaultThreadFactory(name, true));
    }

    /** Returns the token with which the server's own client has every right. */
    public String ownToken() {
        return ownToken;
    }

    @Override
    public void authenticate(String token, Answer answer) {
        queue(helloCheckers, token, answer);
    }

    @Override
    public void renew(String token, Answer answer) {
        queue(renewalCheckers, token, answer);
    }

    private void queue(ExecutorService checkers, String token, Answer answer) {
        if (token.isEmpty()) {
            answer.reject(new Problem(Problem.Code.UNAUTHENTICATED, "This cluster requires a token."));
            return;
        }
        if (token.length() > MAX_TOKEN_CHARS) {
            answer.reject(TOKEN_TOO_LONG);
            return;
        }
        if (MessageDigest.isEqual(ownToken.getBytes(StandardCharsets.UTF_8), token.getBytes(StandardCharsets.UTF_8))) {
            answer.accept(SERVER);
            return;
        }
        execute(checkers, answer, () -> check(token, answer, () -> checkAfterAFetch(checkers, token, answer)));
    }

    /** No thread waits meanwhile, so tokens of known keys pass while the keys' source is silent. */
    private void checkAfterAFetch(ExecutorService checkers, String token, Answer answer) {
        if (!roomToAwaitKeys.tryAcquire()) {
            answer.reject(TOO_MANY);
            return;
        }
        keys.nextFetch().thenRun(() -> {
            roomToAwaitKeys.release();
            execute(checkers, answer, () -> check(token, answer, null));
        });
    }

    private static void execute(ExecutorService checkers, Answer answer, Runnable check) {
        try {
            checkers.execute(check);
        } catch (RejectedExecutionException full) {
            answer.reject(TOO_MANY);
        }
    }

    private void check(String token, Answer answer, @Nullable Runnable putOff) {
        Secret secret = clusterSecret.get();
        if (secret == null) {
            answer.reject(new Problem(Problem.Code.TRY_ELSEWHERE, "This gateway has not joined its cluster yet."));
            return;
        }
        Identity identity;
        try {
            SignedJWT parsed = parse(token);
            TYPES.verify(parsed.getHeader().getType(), null);
            if (!KeySet.ALGORITHMS.contains(parsed.getHeader().getAlgorithm())) {
                throw new BadJOSEException("its algorithm is none of RS, PS and ES");
            }
            if (putOff != null && keys.needsFetch(parsed.getHeader())) {
                putOff.run();
                return;
            }
            Key signer = signerOf(parsed);
            requireOwn(parsed.getJWTClaimsSet());
            TIMES.verify(parsed.getJWTClaimsSet(), null);
            identity = TokenClaims.identity(parsed, () -> keys.withdrawalOf(signer), roles, secret);
        } catch (KeySourceException unreachable) {
            answer.reject(TokenKeys.NO_KEYS);
            return;
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException | StackOverflowError bad) {
            answer.reject(new Problem(Problem.Code.UNAUTHENTICATED, "The token is not accepted: " + bad.getMessage()));
            return;
        }
        answer.accept(identity);
    }

    /** Keys may be shared by tenants, services and clusters, so a signature does not show that a token is meant for this one. */
    private void requireOwn(JWTClaimsSet token) throws BadJOSEException {
        if (!Objects.equals(token.getClaim(JWTClaimNames.ISSUER), issuer)) {
            throw new BadJOSEException(
                    issuer == null
                            ? "it names an issuer, so the servers must name that as 'security.token-issuer'"
                            : "its issuer ('iss') is not the servers' 'security.token-issuer'");
        }
        if (!token.getAudience().contains(audience)) {
            throw new BadJOSEException("its audience ('aud') is not the servers' 'security.token-audience'");
        }
    }

    private Key signerOf(SignedJWT token) throws JOSEException, BadJOSEException {
        for (Key key : keys.candidates(token.getHeader())) {
            if (token.verify(new DefaultJWSVerifierFactory().createJWSVerifier(token.getHeader(), key))) {
                return key;
            }
        }
        throw new BadJOSEException("Invalid signature: none of this cluster's keys has made it");
    }

    /** A key inside a token is never trusted, and its certificates would be parsed to any depth. */
    private static SignedJWT parse(String token) throws ParseException {
        Base64URL header = JOSEObject.split(token)[0];
        if (JSONObjectUtils.parse(header.decodeToString()).containsKey(HeaderParameterNames.JWK)) {
            throw new ParseException("It carries a key of its own", 0);
        }
        return SignedJWT.parse(token);
    }

    @Override
    public boolean canAcceptAnyToken() {
        return keys.canAcceptAnyToken();
    }

    @Override
    public @Nullable SharedKeys sharedKeys() {
        return keys.isFetched() ? keys : null;
    }

    /** Returns what is wrong with the keys, or the empty string. */
    public String problem() {
        return keys.problem();
    }

    @Override
    public void close() {
        keys.close();
        helloCheckers.shutdownNow();
        renewalCheckers.shutdownNow();
    }
}
