package dev.hawser.client.transaction;

import dev.hawser.Outcome;
import dev.hawser.Outcome.Visibility;
import dev.hawser.client.connection.Requests;
import dev.hawser.client.safety.Attempts;
import dev.hawser.client.threads.ListenerFailures;
import dev.hawser.client.view.View;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a call's latest attempt, sends copies of it until one is answered, and keeps what is known of its commit. It decides
 * when a copy goes, and {@link Attempts} what follows from that.
 */
final class Delivery {
    /** Nearly every attempt is answered within this part of its time, and so never needs to name its deadline. */
    private static final int QUIET_PART = 10;

    private final Calls calls;
    private final Call call;
    private final Attempts attempts;
    private Requests.@Nullable Request adoption;
    private Requests.@Nullable Request resolution;
    private @Nullable Submission submission;
    private @Nullable Object value;
    private @Nullable Throwable thrown;
    /** The size of the attempt, which spares the ending a look at it. */
    private int retainedBytes;

    /** When the attempt was sent, and the time that its size explains. */
    private long uploadedAtMicros;

    private long resendAtMicros;

    /** The last probe before the latest copy, or -1 once that copy has been answered. */
    private long probeBeforeCopy;

    private long commitTime;

    /** When to tell the gateway of the deadline, if the latest copy is still unanswered. */
    private long tellTimeLeftAtMicros;

    Delivery(Calls calls, Call call, Attempts attempts) {
        this.calls = calls;
        this.call = call;
        this.attempts = attempts;
    }

    /** Gets the sole use of an id that another process minted. It could be in use in any group, so all are asked. */
    void adoptId(Runnable onAdopted, Consumer<Problem> onFailure) {
        long adopter = calls.loop.random().nextLong() | 1;
        adoption = calls.requests.send(
                number -> new ToGateway.Adopt(number, call.id, adopter),
                ToProcess.Adopted.class,
                adopted -> {
                    adoption = null;
                    attempts.onIdAdopted();
                    onAdopted.run();
                    calls.letQueuedCallsIn();
                },
                onFailure);
    }

    String whyNotAdopted() {
        return "Its id is from another connection, which takes an answer from every group. "
                + Objects.requireNonNull(adoption).obstacle();
    }

    /** Asks what has become of an attempt of which no gateway will take another copy. If that fails, the deadline ends the call. */
    void resolve(Consumer<ToProcess.Resolved> onResolved) {
        if (resolution == null) {
            Submission open = Objects.requireNonNull(submission);
            Slice fingerprint = Slice.of(new Fingerprints().of(open.attempt));
            resolution = calls.requests.send(
                    number -> new ToGateway.Resolve(number, call.id, open.number, fingerprint),
                    ToProcess.Resolved.class,
                    onResolved,
                    problem -> {});
        }
    }

    /** Returns what the last run threw, if its attempt only checks the reads behind that. */
    @Nullable
    Throwable thrown() {
        return thrown;
    }

    /** Keeps the result of a run in place of the last, and tells whether there is memory for it. */
    boolean retain(Submission next, @Nullable Object nextValue, @Nullable Throwable nextThrown) {
        release();
        submission = next;
        value = nextValue;
        thrown = nextThrown;
        retainedBytes = next.bytes;
        return calls.admission.retain(retainedBytes);
    }

    void release() {
        if (adoption != null) {
            adoption.cancel();
        }
        if (resolution != null) {
            resolution.cancel();
            resolution = null;
        }
        if (submission != null) {
            calls.admission.retain(-retainedBytes);
            submission = null;
        }
    }

    /** Returns the attempt of the last run that returned, or null if none has. */
    @Nullable
    Submission submission() {
        return submission;
    }

    void send() {
        Submission attempt = Objects.requireNonNull(submission);
        attempts.open(attempt.number, attempt.writes);
        long nowMicros = calls.clock.nowMicros();
        uploadedAtMicros = nowMicros + attempt.transferMicros();
        sendCopy(nowMicros);
    }

    /** The first copy may have gone by a shortcut. Later ones go by the main session. */
    void resend() {
        calls.shortcuts.stopCarrying(call.id);
        if (!calls.isTooLargeNow(Objects.requireNonNull(submission))) {
            sendCopy(calls.loop.nowMicros());
        } else if (attempts.isOutcomeUnknown()) {
            // The limit has fallen since a copy that may yet be answered.
            resendSoon();
        } else {
            call.end(call.diagnosis.refused(ToProcess.CommitLimit.EXCEEDED));
        }
    }

    void resendSoon() {
        probeBeforeCopy = -1;
        resendAtMicros = calls.loop.nowMicros() + calls.tuning.resendAfterRefusalMicros();
    }

    void tellTimeLeftIfDue(long nowMicros) {
        if (nowMicros >= tellTimeLeftAtMicros) {
            tellTimeLeftAtMicros = Long.MAX_VALUE;
            calls.connection.withNextProbe(this::tellTimeLeft);
        }
    }

    private void tellTimeLeft() {
        if (submission != null) {
            long leftMicros = Math.max(0, call.timing.deadlineMicros - calls.loop.nowMicros());
            calls.connection.send(new ToGateway.TimeLeft(call.id, submission.number, leftMicros));
        }
    }

    void resendIfDue(long nowMicros) {
        if (nowMicros < resendAtMicros) {
            return;
        } else if (!calls.connection.probes().isAnyAnsweredAfter(probeBeforeCopy)) {
            // The copy may still be on its way up a slow link, where another would only queue behind it.
            resendAtMicros = nowMicros + calls.tuning.resendMicros();
        } else if (calls.canResend()) {
            resend();
        }
    }

    void onDurable(long time) {
        commitTime = time;
        LongConsumer listener = call.options.durableListener();
        try {
            if (listener != null) {
                listener.accept(time);
            }
        } catch (Throwable failure) {
            ListenerFailures.report(
                    "The listener for the durability of transaction " + call.publicId + " failed", failure);
        }
    }

    long commitTime() {
        return commitTime;
    }

    boolean isCommitIn(View view) {
        return view.time() >= commitTime && !view.isInDoubt(call.id) && !writesToUnavailableShare(view);
    }

    /** Tells whether neither the answer nor the sight of the commit can be expected before some group is back. */
    boolean awaitsLostGroup() {
        View view = calls.views.latest();
        return view.isInDoubt(call.id)
                || writesToUnavailableShare(view)
                || (calls.connection.hasUnavailableShares()
                        && Objects.requireNonNull(submission).shares.stream()
                                .anyMatch(share -> calls.connection.isUnavailable(share.id())));
    }

    private boolean writesToUnavailableShare(View view) {
        return !view.isWhole()
                && Objects.requireNonNull(submission)
                        .writtenShares()
                        .anyMatch(share -> view.isUnavailable(share.name()));
    }

    /** Returns how long the attempt has been on its way, less what its size explains. */
    long delayMicros(long nowMicros) {
        return Math.max(0, nowMicros - uploadedAtMicros);
    }

    @SuppressWarnings("NullAway") // The value is of the body's type, which may include null.
    Ending committed(Visibility visibility) {
        return Ending.of(
                new Outcome.Committed<@Nullable Object>(call.publicId, commitTime, call.runs(), visibility, value));
    }

    @SuppressWarnings("NullAway") // Likewise.
    Ending unknown() {
        return Ending.of(new Outcome.Unknown<@Nullable Object>(call.publicId, value));
    }

    private void sendCopy(long nowMicros) {
        byte[] message = Objects.requireNonNull(submission).message;
        resendAtMicros = nowMicros + calls.tuning.resendMicros() + message.length;
        probeBeforeCopy = calls.connection.probes().latest();
        tellTimeLeftAtMicros = nowMicros + (call.timing.deadlineMicros - nowMicros) / QUIET_PART;
        attempts.beforeSendingCopy();
        calls.shortcuts.send(call.id, message);
    }
}
