package dev.hawser.client.connection;

import dev.hawser.client.threads.ListenerFailures;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Holds the latest access token. The application's supplier is asked on the executor, so that a slow one delays neither
 * the loop nor a reconnect, which starts with the token at hand.
 */
final class Tokens {
    private static final long SHORTEST_PERIOD_MICROS = Micros.ofMillis(250);
    private static final long USUAL_PERIOD_MICROS = Micros.ofSeconds(5);
    private static final long LONGEST_PERIOD_MICROS = Micros.ofSeconds(30);
    private static final Pattern ISSUED = Pattern.compile("\"iat\"\\s*:\\s*(\\d{1,11})");
    private static final Pattern EXPIRES = Pattern.compile("\"exp\"\\s*:\\s*(\\d{1,11})");

    private final Supplier<String> supplier;
    private final Executor executor;
    private final Loop loop;
    private String current;
    private boolean asking;
    private long askAtMicros;

    /** Asks for the first token on the calling thread. */
    Tokens(Supplier<String> supplier, Executor executor, Loop loop) {
        this.supplier = supplier;
        this.executor = executor;
        this.loop = loop;
        current = Objects.requireNonNull(supplier.get(), "The token supplier gave null");
        askAtMicros = loop.nowMicros() + periodMicros(current);
    }

    String current() {
        return current;
    }

    void refreshIfDue() {
        if (loop.nowMicros() >= askAtMicros) {
            refresh();
        }
    }

    void refresh() {
        if (!asking) {
            asking = true;
            try {
                executor.execute(this::ask);
            } catch (RejectedExecutionException full) {
                accept(null);
            }
        }
    }

    private void ask() {
        String token = null;
        try {
            token = supplier.get();
        } catch (Throwable failure) {
            ListenerFailures.report("The token supplier failed. The last token stays in use.", failure);
        } finally {
            String answer = token;
            loop.execute(() -> accept(answer));
        }
    }

    private void accept(@Nullable String token) {
        asking = false;
        // A file is empty while a shell renews it.
        current = token == null || token.isBlank() ? current : token;
        askAtMicros = loop.nowMicros() + periodMicros(current);
    }

    /** Returns a tenth of the token's lifetime, since a supplier that caches may hand out the next one only late. */
    private static long periodMicros(String token) {
        String claims = claimsOf(token);
        Matcher issued = ISSUED.matcher(claims);
        Matcher expires = EXPIRES.matcher(claims);
        if (!issued.find() || !expires.find()) {
            return USUAL_PERIOD_MICROS;
        }
        long lifetimeMicros = Micros.ofSeconds(Long.parseLong(expires.group(1)) - Long.parseLong(issued.group(1)));
        return Math.max(SHORTEST_PERIOD_MICROS, Math.min(lifetimeMicros / 10, LONGEST_PERIOD_MICROS));
    }

    private static String claimsOf(String token) {
        String[] pieces = token.split("\\.", -1);
        try {
            return pieces.length == 3
                    ? new String(Base64.getUrlDecoder().decode(pieces[1]), StandardCharsets.UTF_8)
                    : "";
        } catch (IllegalArgumentException notAWebToken) {
            return "";
        }
    }
}
