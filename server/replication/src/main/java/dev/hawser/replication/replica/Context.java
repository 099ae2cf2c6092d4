package dev.hawser.replication.replica;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.log.Admissions;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Credential;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.wal.GroupLog;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all parts of one replica share: who it is, its world, its clock, and whether it may be trusted yet. */
final class Context {

    final int group;
    final int self;
    final ReplicationSettings settings;
    final Loop loop;
    final Mesh mesh;
    final GroupLog log;
    final GuardedDisk disk;

    /** The voters that stand after the others. */
    List<Integer> rankedLast = List.of();

    private long incarnation;
    private Credential credential = Credential.REJOINING;
    private @Nullable Position directorysWatermark;
    private @Nullable Fork fork;
    private boolean completing;
    private boolean startedEmpty;
    private boolean startedOver;
    private long listenedMicros;
    private long lastTickMicros;
    private long restsUntilMicros;
    private long roundUntilMicros;
    private Runnable settle = () -> {};
    private boolean stopped;

    Context(int group, ReplicationSettings settings, Loop loop, Mesh mesh, GroupLog log, GuardedDisk disk) {
        this.group = group;
        this.self = mesh.self();
        this.settings = settings;
        this.loop = loop;
        this.mesh = mesh;
        this.log = log;
        this.disk = disk;
        this.incarnation = loop.random().nextLong();
        this.lastTickMicros = loop.nowMicros();
    }

    /** Tells whether the replica may have forgotten votes and entries, as any that has just started may. */
    boolean isRejoining() {
        return !credential.admitted();
    }

    long incarnation() {
        return incarnation;
    }

    /** Tells whether these admissions have a later run of this server than this one. */
    boolean isReplacedIn(Admissions admissions) {
        return !isRejoining() && admissions.isReplaced(self, credential.since());
    }

    /** Becomes a new incarnation, as after a restart: it knows nothing of what its replacement has promised. */
    void startOver() {
        startedOver = true;
        incarnation = loop.random().nextLong();
        credential = Credential.REJOINING;
    }

    /** Returns the fork that has stopped this replica, if any. */
    @Nullable
    Fork fork() {
        return fork;
    }

    void stopAt(Fork found) {
        fork = found;

        startedEmpty = false;
        startOver();
        log.markForked();
    }

    /** Tells whether a message is from a run that these admissions have replaced, and if so lets that run know. */
    boolean turnsAway(int from, Envelope envelope, Admissions admissions) {
        boolean replaced = !envelope.rejoining()
                && admissions.isReplaced(from, envelope.credential().since());
        if (replaced) {
            send(from, new Message.Replaced(envelope.incarnation()));
        }
        return replaced;
    }

    void learnWatermark(Position watermark) {
        directorysWatermark = watermark;
    }

    /** Tells whether the directory has been asked since this replica started. */
    boolean knowsWatermark() {
        return directorysWatermark != null;
    }

    /** Returns where a log must reach for this replica to back it while it rejoins. */
    Position watermark() {
        Position own = log.state().watermark();
        return directorysWatermark == null || directorysWatermark.isBefore(own) ? own : directorysWatermark;
    }

    /** Returns the latest term that a watermark shows the group to have reached. */
    int watermarkTerm() {
        return Math.max(log.state().watermark().term(), directorysWatermark == null ? 0 : directorysWatermark.term());
    }

    /** Notes durably that this replica lacks whatever an earlier disk held, and then runs the step. */
    void startEmpty(Runnable step) {
        startedEmpty = true;
        log.markIncomplete(() -> post(step));
    }

    ReplicaStatus.@Nullable Loss loss() {
        return log.isIncomplete() ? new ReplicaStatus.Loss(startedEmpty, fork == null ? null : fork.witness()) : null;
    }

    /** Lets the replica vote, now that it holds all that it may have lost. The caller repeats it until it is admitted. */
    void readmit(Position entry) {
        if (fork() != null) {
            return;
        }
        if (!completing && !log.isIncomplete()) {
            credential = Credential.admittedBy(entry);

        } else {
            complete();
        }
    }

    /** A replica that is seen to have recovered must not be incomplete again after a crash. */
    private void complete() {
        if (!completing) {
            completing = true;
            log.markComplete(() -> post(() -> completing = false));
        }
    }

    /**
     * A server's first run has forgotten nothing, unless another run has taken its place since. But one that has a term may have voted as
     * a rejoining replica. Its leader then does not wait for it to learn which runs are replaced: see {@link Electors}.
     */
    void countAsFounder() {
        if (isRejoining() && !startedOver && !log.isIncomplete() && log.state().term() == 0) {
            credential = Credential.FOUNDER;
        }
    }

    /** Takes over the credential of the run that stopped, unless this one has found that it lacks something. See {@link PlannedRestarts}. */
    void resume(Credential stoppedRuns) {
        if (isRejoining() && !startedOver && !log.isIncomplete()) {
            credential = stoppedRuns;
        }
    }

    /** Has this replica's messages go round cut paths for a moment. See {@link Participant#needsWaysRound}. */
    void goRound() {
        roundUntilMicros = listenedMicros + settings.stuckMicros();
    }

    boolean goesRound() {
        return listenedMicros < roundUntilMicros;
    }

    void noteGivingWay() {
        restsUntilMicros = listenedMicros + settings.restMicros();
    }

    /** Tells whether its link, by the {@link LinkTrials}, or its disk has lately held up a group that it led. */
    boolean hasGivenWayLately() {
        return listenedMicros < restsUntilMicros;
    }

    /** Returns the time that this replica has been able to listen. Its own pauses are not the others' silence. */
    long listenedMicros() {
        return listenedMicros;
    }

    void tick() {
        long now = loop.nowMicros();
        listenedMicros += Math.min(now - lastTickMicros, 2 * settings.tickMicros());
        lastTickMicros = now;
        if (!isRejoining() && log.isIncomplete()) {
            // The news that the disk was old has come after the replica had caught up.
            complete();
        }
    }

    /** Sets what follows every step, to act on what the step changed. */
    void afterEachStep(Runnable settle) {
        this.settle = settle;
    }

    /** Runs one step of the replica, unless it has stopped. Everything that its loop runs for it goes through here. */
    void step(Runnable step) {
        if (!stopped) {
            step.run();
        }
        if (!stopped) {
            settle.run();
        }
    }

    void post(Runnable step) {
        loop.execute(() -> step(step));
    }

    /** Runs a step once all that the replica has written so far is durable. */
    void whenSynced(Runnable step) {
        log.whenSynced(() -> post(step));
    }

    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    void send(int to, Message message) {
        sender(to).accept(message);
    }

    /** Sends a message that would be wasted if it overtook the appends before it. */
    void sendInOrder(int to, Message message) {
        sender(to, true).accept(message);
    }

    /** Sends a message that vouches for what has been written. The log's loop sends it, which saves a handoff. */
    void sendWhenSynced(int to, Message message) {
        sendWhenSynced(to, message, () -> {});
    }

    /** Does the same, and then runs the task on the log's loop. */
    void sendWhenSynced(int to, Message message, Runnable then) {
        Consumer<Message> sender = sender(to);
        log.sendWhenSynced(() -> {
            sender.accept(message);
            then.run();
        });
    }

    /** Returns a way to send from any loop, as the replica is now. */
    Consumer<Message> sender(int to) {
        return sender(to, false);
    }

    private Consumer<Message> sender(int to, boolean inOrder) {
        int term = log.state().term();
        long run = incarnation;
        Credential shown = credential;
        var mailbox = new Mailbox(to, Mailbox.Kind.RAFT, group);
        Mesh wayRound = goesRound() ? mesh.wayRoundTo(to) : null;
        Mesh way = wayRound == null ? mesh : wayRound;
        return message -> {
            var envelope = new Envelope(term, run, shown, message);
            if (wayRound != null) {
                envelope = new Envelope(term, run, shown, new Message.Relayed(self, envelope.encode()));
            }
            if (message instanceof Message.Append) {
                var head = new ByteWriter();
                byte[] tail = envelope.writeAllButTail(head);
                way.sendAtOnce(mailbox, head.toArray(), tail);
            } else if (inOrder) {
                way.send(mailbox, envelope.encode());
            } else {
                way.sendAhead(mailbox, envelope.encode());
            }
        };
    }

    /** Tells whether a large message is still on its way to the server's replica. */
    boolean isSendingTo(int server) {
        Mesh wayRound = goesRound() ? mesh.wayRoundTo(server) : null;
        return (wayRound == null ? mesh : wayRound).isCarrying(new Mailbox(server, Mailbox.Kind.RAFT, group));
    }
}
