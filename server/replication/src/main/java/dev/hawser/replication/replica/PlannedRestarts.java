package dev.hawser.replication.replica;

import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Credential;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.wal.HardState;
import dev.hawser.replication.world.Mailbox;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica that was stopped on purpose vote again without being admitted, so that its group goes on beside a lost server.
 *
 * <p>Once it has stopped, the replica tells one other voter, its <em>trustee</em>. After the log's last write it saves a {@link
 * RestartToken}. The next run shows that to the trustee, which gives the stopped run's credential to one incarnation only, and remembers
 * nothing across a restart of its own. A disk from before the stop lacks the token, and one from after it finds the token used. So the new
 * run has all that the old one promised, and is its only successor: it is the old run, after a pause. If a run without the token was admitted
 * meanwhile, that has replaced the credential, as it would that of any paused run.
 *
 * <p>Two trustees would not do. Each could give the credential to another copy of the disk, and form a majority with it.
 */
final class PlannedRestarts {
    private final Context context;
    private final HardState stateAtStart;
    private @Nullable Position lastAtStart;
    private long quietUntilMicros;

    /** This replica's own token, until the trustee has answered. */
    private @Nullable RestartToken token;

    /** As a trustee, by the incarnation that stopped. Nothing is removed, or a repeated message could renew a token that was used. */
    private final Map<Long, Credential> credentials = new HashMap<>();

    private final Map<Long, Long> successors = new HashMap<>();

    PlannedRestarts(Context context, @Nullable RestartToken token) {
        this.context = context;
        this.token = token;
        stateAtStart = context.log.state();
    }

    /** Tells the trustee that this replica has stopped. It completes when that has answered, or after an election timeout. */
    CompletableFuture<Void> announceStop(int trustee, long trusteesIncarnation) {
        var done = new CompletableFuture<Void>();
        context.mesh.open(Mailbox.Kind.RAFT, context.group, context.loop, (from, bytes) -> {
            if (Envelope.decode(bytes).message().equals(new Message.StopNoted(context.incarnation()))) {
                done.complete(null);
            }
        });
        repeat(trustee, new Message.Stopped(trusteesIncarnation), context.settings.electionTimeoutMicros(), done);
        return done.thenRun(() -> context.mesh.close(Mailbox.Kind.RAFT, context.group));
    }

    private void repeat(int trustee, Message message, long leftMicros, CompletableFuture<Void> done) {
        if (leftMicros <= 0) {
            done.complete(null);
        } else if (!done.isDone()) {
            context.send(trustee, message);
            long tickMicros = context.settings.tickMicros();
            context.loop.schedule(tickMicros, () -> repeat(trustee, message, leftMicros - tickMicros, done));
        }
    }

    /** Shows the trustee this replica's token, until it has answered. */
    void ask(Participant participant) {
        if (token == null) {
            return;
        }
        if (lastAtStart == null) {
            lastAtStart = participant.last();
            quietUntilMicros = context.listenedMicros() + context.settings.electionTimeoutMicros();
        }
        context.send(token.trustee(), new Message.Resume(token.incarnation()));
    }

    /** Tells whether the message ends here. A leader that heard a rejoining replica would replace the credential that it is about to get. */
    boolean intercepts(int from, Envelope envelope, Participant participant) {
        Message message = envelope.message();
        if (message instanceof Message.Stopped stopped) {
            if (stopped.trusteesIncarnation() == context.incarnation()) {
                credentials.put(envelope.incarnation(), envelope.credential());
            }
            context.send(from, new Message.StopNoted(envelope.incarnation()));
        } else if (message instanceof Message.Resume resume) {
            Credential credential = credentials.getOrDefault(resume.stoppedIncarnation(), Credential.REJOINING);
            boolean isValid = credential.admitted()
                    && successors.computeIfAbsent(resume.stoppedIncarnation(), unused -> envelope.incarnation())
                            == envelope.incarnation()
                    && !participant.admissions().isReplaced(from, credential.since());
            context.send(
                    from, new Message.Resumed(envelope.incarnation(), isValid ? credential : Credential.REJOINING));
        } else if (message instanceof Message.Resumed resumed) {
            if (token != null && resumed.incarnation() == context.incarnation()) {
                token = null;
                if (resumed.credential().admitted() && isAsItStopped(participant)) {
                    participant.resume(resumed.credential());
                }
            }
        } else {
            return message instanceof Message.StopNoted
                    || (token != null && (from == token.trustee() || context.listenedMicros() < quietUntilMicros));
        }
        return true;
    }

    /** One that has voted as a rejoining replica must stay one, as its leader does not wait for it: see {@link Electors}. */
    private boolean isAsItStopped(Participant participant) {
        HardState state = context.log.state();
        return state.term() == stateAtStart.term()
                && state.votedFor() == stateAtStart.votedFor()
                && participant.last().equals(lastAtStart);
    }
}
