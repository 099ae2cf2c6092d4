package dev.hawser.server.host.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.client.HawserClient;
import dev.hawser.client.raw.ReturnedFields;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Words the answer to a commit. HTTP libraries and proxies resend a request whose answer was lost, so the caller may have made one call where
 * the cluster sees several, at any gateways and in any order.
 *
 * <p>That this request wrote nothing therefore says nothing of the call. A body gets an {@code outcome} only for what is true of the id: before
 * it says that nothing was written, the id is resolved, which finds an earlier commit and stops a later one.
 */
record CommitAnswer(HawserClient hawser, TransactionId id) {
    /** Programs take each 2xx and 3xx for a success, and each 4xx for "nothing was written". A used id is neither. */
    private static final int USED = 508;

    private static final int BEYOND_QUOTA = 507;

    /** To resolve an id takes every group, and one that is down must not hold up the other groups' aborts for long. */
    private static final long PATIENCE_SECONDS = 2;

    CompletableFuture<Answer> to(@Nullable Outcome<?> outcome, @Nullable CommitRun last, @Nullable Throwable failure) {
        Answer own = failure != null ? Answer.ofFailure(failure) : ofThisRequest(outcome);
        own.body().put("id", id.toString());
        if (last != null && outcome instanceof Outcome.Committed && !last.results.isEmpty()) {
            ArrayNode values = own.body().putArray("values");
            last.results.forEach(result -> values.add(Reads.VALUES.ofObject(result.encoded())));
        } else if (last != null && outcome instanceof Outcome.Aborted && last.staleAt() != 0) {
            own.body().put("staleAt", last.staleAt());
        }
        boolean mayPass = own.status() == 429 || (own.status() >= 500 && own.status() != BEYOND_QUOTA);
        if (outcome instanceof Outcome.Committed || mayPass) {
            // Resolving would feed an overload, and would end an id that the caller is about to send again.
            return CompletableFuture.completedFuture(own);
        }
        boolean isUsed = outcome instanceof Outcome.Aborted<?> aborted
                ? aborted.reason() == AbortReason.FENCED
                : outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.INVALID;
        CompletableFuture<Resolution> resolved = hawser.resolveAsync(id);
        return (isUsed
                        ? resolved
                        : resolved.completeOnTimeout(new Resolution.Unknown(), PATIENCE_SECONDS, TimeUnit.SECONDS))
                .exceptionally(denied -> new Resolution.Unknown())
                .thenApply(fate -> {
                    if (isUsed || fate instanceof Resolution.Committed || fate instanceof Resolution.Expired) {
                        return used(fate);
                    } else if (fate instanceof Resolution.NothingWritten) {
                        own.body().put("outcome", outcome instanceof Outcome.Aborted ? "aborted" : "refused");
                    }
                    return own;
                });
    }

    private static Answer ofThisRequest(@Nullable Outcome<?> outcome) {
        ObjectNode body = Answer.object();
        if (outcome instanceof Outcome.Committed<?> committed) {
            return Answer.ok(body.put("outcome", "committed").put("time", committed.time()));
        } else if (outcome instanceof Outcome.Aborted<?> aborted) {
            body.put("reason", aborted.reason().name());
            if (aborted.conflict() != null) {
                body.put("share", aborted.conflict().share())
                        .put("key", aborted.conflict().key());
            }
            return new Answer(409, body.put("error", "This request was aborted. Read again, and take a new id."));
        } else if (outcome instanceof Outcome.Refused<?> refused) {
            return ofRefusal(refused);
        }
        return new Answer(504, body.put("outcome", "unknown").put("error", "It may have committed. Resolve its id."));
    }

    static Answer ofRefusal(Outcome.Refused<?> refused) {
        int status = switch (refused.reason()) {
            case INVALID -> 400;
            case DENIED -> 403;
            case TOO_LARGE -> 413;
            case OVERLOADED -> 429;
            case QUOTA -> BEYOND_QUOTA;
            default -> 503;
        };
        return new Answer(
                status,
                Answer.object()
                        .put("reason", refused.reason().name())
                        .put("error", refused.message())
                        .put("retryAfterMillis", refused.retryAfter().toMillis()));
    }

    private Answer used(Resolution fate) {
        String advice = fate instanceof Resolution.Committed
                ? "A request with this id has committed. If you sent the id once, that was your commit, and it was resent."
                : fate instanceof Resolution.NothingWritten
                        ? "This id has been used, and no request with it has written or ever will. Take a new id."
                        : fate instanceof Resolution.Expired
                                ? "This id is too old. If it was sent before, it may have committed, so look at the data."
                                : "This id cannot be used, and an earlier request with it may have committed. Resolve it.";
        ObjectNode body = Answer.object().put("id", id.toString()).put("outcome", "used");
        body.set("first", toJson(fate));
        return new Answer(USED, body.put("error", advice));
    }

    static ObjectNode toJson(Resolution fate) {
        ObjectNode json = Answer.object();
        if (fate instanceof Resolution.Committed committed) {
            ArrayNode values = json.put("outcome", "committed")
                    .put("time", committed.time())
                    .putArray("values");
            committed
                    .results()
                    .forEach(result -> values.add(Reads.VALUES.ofObject(((ReturnedFields) result).encoded())));
            return json;
        }
        return json.put(
                "outcome",
                fate instanceof Resolution.NothingWritten
                        ? "nothingWritten"
                        : fate instanceof Resolution.Expired ? "expired" : "unknown");
    }
}
