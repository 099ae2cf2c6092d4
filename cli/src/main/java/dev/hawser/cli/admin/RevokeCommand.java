package dev.hawser.cli.admin;

import com.nimbusds.jwt.SignedJWT;
import dev.hawser.AccessDeniedException;
import dev.hawser.cli.common.Cells;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.Futures;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.RevokeOrder;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocation.Kind;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.host.security.CheckedToken;
import dev.hawser.server.host.security.TokenClaims;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "revoke",
        header = "End the sessions of a subject or of a token, and refuse them from now on.",
        description =
                "The sessions end within two seconds, and the cluster keeps the order through restarts. The command exits"
                        + " with 3 if it has recorded a --subject or --token-id that no session had, as that may be misspelt.")
public final class RevokeCommand extends PrintingCommand {
    private static final int MATCHED_NO_SESSION = 3;
    private static final Duration POLL = Duration.ofMillis(100);

    /** A token that does not say when it was issued counts as issued at 0. */
    private static final long NEVER = -1;

    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @ArgGroup(multiplicity = "1")
    private Target target = new Target();

    @Option(
            names = "--issued-before",
            paramLabel = "TIME",
            description = "With --subject or --all: revoke only the tokens issued until then, and let later ones in."
                    + " It is 'now', 'never', or a time such as 2027-01-08T14:05:00Z.")
    private @Nullable String issuedBefore;

    static final class Target {
        @Option(
                names = "--subject",
                paramLabel = "NAME",
                description = "All tokens with this 'sub', user name or email address, future ones too.")
        @Nullable
        String subject;

        @Option(names = "--token", paramLabel = "FILE", description = "The one token in this file.")
        @Nullable
        Path token;

        @Option(names = "--token-id", paramLabel = "ID", description = "The token with this 'jti'.")
        @Nullable
        String tokenId;

        @Option(names = "--all", description = "All tokens issued so far but your own, as a restore does.")
        boolean all;

        @Option(names = "--list", description = "Revoke nothing, and show what is revoked.")
        boolean list;
    }

    @Override
    public Integer call() {
        if (issuedBefore != null && target.subject == null && !target.all) {
            throw new IllegalArgumentException("--issued-before goes with --subject or --all.");
        }
        Instant now = Instant.now();
        Revocation revocation = target.list ? null : revocation(now);
        try (var operator = new Operator(cluster)) {
            if (revocation == null) {
                operator.revocations().all().forEach(each -> out().println(describe(each)));
                return 0;
            }
            RevokeOrder order = RevokeOrder.of(revocation, now.getEpochSecond());
            RevokeOrder.Done done = cluster.isLockedOutBy(new Revocations(List.of(revocation)))
                    ? revokeOwnToken(operator, order)
                    : operator.revoke(order);
            if (done.sessions() == null && revocation.kind() == Kind.SUBJECT) {
                requireInForce(revocation, done, oldGatewaysIn(operator.status()));
            }
            return report(revocation, done);
        }
    }

    /** The order ends the session that would get its answer. */
    private RevokeOrder.Done revokeOwnToken(Operator operator, RevokeOrder order) {
        CompletableFuture<RevokeOrder.Done> answer = CompletableFuture.supplyAsync(() -> operator.revoke(order));
        while (!answer.isDone()) {
            try {
                cluster.builder().asOperator().connect().close();
            } catch (AccessDeniedException refused) {
                if (String.valueOf(refused.getMessage()).contains("revoked")) {
                    throw new IllegalStateException(
                            "The revocation has taken effect at a gateway, which therefore refuses your own token. So this command cannot"
                                    + " confirm that it is recorded and in force everywhere. To be sure, repeat it with another admin's token.",
                            refused);
                }
                throw refused;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return Futures.await(answer);
    }

    private static List<Integer> oldGatewaysIn(ClusterStatus status) {
        return status.servers().stream()
                .filter(server -> server.roles().contains("gateway"))
                .map(ClusterStatus.ServerStatus::id)
                .filter(id -> status.version() < Revocation.FIRST_VERSION_HELD
                        && (status.awaitingUpgrade().isEmpty()
                                || status.awaitingUpgrade().contains(id)))
                .toList();
    }

    /** Gateways of 0.5.0 know a subject only by its 'sub'. A name is proved to be one only by the sessions that it has ended. */
    private static void requireInForce(Revocation revocation, RevokeOrder.Done done, List<Integer> old) {
        List<String> identities = Objects.requireNonNullElse(done.identities(), List.of());
        if (!old.isEmpty() && !identities.equals(List.of(revocation.value()))) {
            throw new IllegalStateException(
                    ("The revocation of %s is recorded. But gateways %s have release 0.5.0, and enforce it only if that name is the tokens' 'sub'."
                                    + " If it is not, revoke the 'sub' too%s, or upgrade or stop those gateways.")
                            .formatted(
                                    describe(revocation),
                                    old,
                                    identities.isEmpty() ? "" : ", such as '" + Cells.of(identities.get(0)) + "'"));
        }
    }

    private int report(Revocation revocation, RevokeOrder.Done done) {
        boolean isTypedName = issuedBefore == null && (target.subject != null || target.tokenId != null);
        Integer sessions = done.sessions();
        if (isTypedName && sessions != null && sessions == 0) {
            err().printf(
                            "The revocation of %s is recorded, but it has ended no session. If that is a surprise, check the name:"
                                    + " it must be the exact value of one of these claims: %s.%n",
                            describe(revocation),
                            target.subject == null ? "jti" : String.join(", ", TokenClaims.NAMES));
            return MATCHED_NO_SESSION;
        }
        out().println("Revoked: " + describe(revocation) + ".");
        if (sessions == null) {
            out().println("Until all servers are upgraded, they count no sessions.");
        } else {
            out().printf(
                            "Sessions ended: %,d%s.%n",
                            sessions,
                            done.identities().stream()
                                    .map(identity -> "'" + Cells.of(identity) + "'")
                                    .collect(Collectors.joining(
                                            ", ", sessions == 0 ? "" : ", with identities such as ", "")));
        }
        if (target.subject != null && issuedBefore == null) {
            out().println("To let its new tokens in, repeat this with --issued-before now.");
        }
        return 0;
    }

    private Revocation revocation(Instant now) {
        if (target.all) {
            return cluster.revocationOfOtherTokens(issuedThrough(Objects.requireNonNullElse(issuedBefore, "now"), now))
                    .orElseThrow(() -> new IllegalArgumentException("--all needs your own token, as --token-file."));
        }
        if (target.subject != null) {
            long issuedThrough = issuedBefore == null ? Revocation.FOREVER : issuedThrough(issuedBefore, now);
            return new Revocation(Kind.SUBJECT, target.subject, issuedThrough, Revocation.FOREVER);
        }
        if (target.tokenId != null) {
            return new Revocation(Kind.TOKEN_ID, target.tokenId, Revocation.FOREVER, Revocation.FOREVER);
        }
        try {
            SignedJWT token = SignedJWT.parse(ConnectOptions.readToken(Objects.requireNonNull(target.token)));
            var expiry = token.getJWTClaimsSet().getExpirationTime();
            return new Revocation(
                    Kind.FINGERPRINT,
                    CheckedToken.fingerprintOf(token),
                    Revocation.FOREVER,
                    expiry == null ? Revocation.FOREVER : expiry.toInstant().getEpochSecond());
        } catch (ParseException malformed) {
            throw new IllegalArgumentException(target.token + " holds no token: " + malformed.getMessage(), malformed);
        }
    }

    private static long issuedThrough(String time, Instant now) {
        try {
            return switch (time) {
                case "now" -> now.getEpochSecond();
                case "never" -> NEVER;
                default -> OffsetDateTime.parse(time).toEpochSecond();
            };
        } catch (DateTimeParseException wrong) {
            throw new IllegalArgumentException(
                    "--issued-before is 'now', 'never', or a time such as 2027-01-08T14:05:00Z.", wrong);
        }
    }

    private static String describe(Revocation revocation) {
        if (revocation.namesAll()) {
            return revocation.issuedThrough() == NEVER
                    ? "no token for its age"
                    : "all tokens but one operator's, if issued until "
                            + Instant.ofEpochSecond(revocation.issuedThrough());
        }
        return "%s '%s'%s"
                .formatted(
                        revocation.kind().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        Cells.of(revocation.value()),
                        revocation.issuedThrough() == Revocation.FOREVER
                                ? ""
                                : ", if issued until " + Instant.ofEpochSecond(revocation.issuedThrough()));
    }
}
