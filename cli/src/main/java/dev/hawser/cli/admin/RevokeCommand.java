package dev.hawser.cli.admin;

import com.nimbusds.jwt.SignedJWT;
import dev.hawser.cli.common.Cells;
import dev.hawser.cli.common.ConnectOptions;
import dev.hawser.cli.common.PrintingCommand;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocation.Kind;
import dev.hawser.server.host.security.CheckedToken;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "revoke",
        header = "End the sessions of a subject or of a token, and refuse them from now on.",
        description = "The sessions end within two seconds, and the cluster keeps the order through restarts.")
public final class RevokeCommand extends PrintingCommand {
    @Mixin
    private final ConnectOptions cluster = new ConnectOptions();

    @ArgGroup(multiplicity = "1")
    private Target target = new Target();

    @Option(
            names = "--issued-before",
            paramLabel = "TIME",
            description = "With --subject: revoke only the tokens issued until then, and let later ones in."
                    + " It is 'now', or a time such as 2027-01-08T14:05:00Z.")
    private @Nullable String issuedBefore;

    static final class Target {
        @Option(names = "--subject", paramLabel = "NAME", description = "All tokens with this 'sub', future ones too.")
        @Nullable
        String subject;

        @Option(names = "--token", paramLabel = "FILE", description = "The one token in this file.")
        @Nullable
        Path token;

        @Option(names = "--token-id", paramLabel = "ID", description = "The token with this 'jti'.")
        @Nullable
        String tokenId;

        @Option(names = "--list", description = "Revoke nothing, and show what is revoked.")
        boolean list;
    }

    @Override
    public Integer call() {
        if (issuedBefore != null && target.subject == null) {
            throw new IllegalArgumentException("--issued-before goes with --subject.");
        }
        Revocation revocation = target.list ? null : revocation();
        try (var operator = new Operator(cluster)) {
            if (revocation == null) {
                operator.revocations().all().forEach(each -> out().println(describe(each)));
                return 0;
            }
            operator.order("revoke", revocation);
        }
        out().println("Revoked: " + describe(revocation) + ".");
        if (target.subject != null && issuedBefore == null) {
            out().println("To let its new tokens in, repeat this with --issued-before now.");
        }
        return 0;
    }

    private Revocation revocation() {
        if (target.subject != null) {
            return new Revocation(Kind.SUBJECT, target.subject, issuedThrough(), Revocation.FOREVER);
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

    private long issuedThrough() {
        if (issuedBefore == null) {
            return Revocation.FOREVER;
        }
        try {
            return issuedBefore.equals("now")
                    ? Instant.now().getEpochSecond()
                    : OffsetDateTime.parse(issuedBefore).toEpochSecond();
        } catch (DateTimeParseException wrong) {
            throw new IllegalArgumentException(
                    "--issued-before is 'now', or a time such as 2027-01-08T14:05:00Z.", wrong);
        }
    }

    private static String describe(Revocation revocation) {
        return "%s '%s'%s"
                .formatted(
                        revocation.kind().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                        Cells.of(revocation.value()),
                        revocation.issuedThrough() == Revocation.FOREVER
                                ? ""
                                : ", if issued until " + Instant.ofEpochSecond(revocation.issuedThrough()));
    }
}
