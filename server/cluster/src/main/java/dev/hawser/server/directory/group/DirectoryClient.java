package dev.hawser.server.directory.group;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.directory.copy.DirectoryCopy;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Gets commands into the directory's log. Each answer is a version of the directory that holds the command, and so all
 * that was decided before it was submitted. It runs on the server's control loop.
 */
public final class DirectoryClient {

    private static final int MAX_PENDING = 1_024;
    private static final int MAX_PENDING_BYTES = 16 << 20;
    private static final int MAX_WAITING_FENCES = 65_536;
    private static final Problem OVERLOADED =
            new Problem(Problem.Code.OVERLOADED, "too many requests are waiting for the directory; try again later");
    private static final Problem UNAVAILABLE = new Problem(
            Problem.Code.UNAVAILABLE, "the directory (group 0) has no leader that can be reached; see 'hawser status'");

    private final Silence silence;
    private final Loop loop;
    private final Courier courier;
    private final ClusterClock clock;
    private final DirectoryCopy copy;
    private final Map<Long, Pending> pending = new HashMap<>();
    private int pendingBytes;

    private List<Answer<Directory>> nextFence = new ArrayList<>();
    private long nextFenceBirth;
    private boolean fencing;

    public DirectoryClient(Loop loop, Courier courier, ClusterClock clock, DirectoryCopy copy, Silence silence) {
        this.clock = clock;
        this.silence = silence;
        this.loop = loop;
        this.courier = courier;
        this.copy = copy;
    }

    private record Pending(Command command, int bytes, long deadlineMicros, Answer<ToServer> answer) {}

    /** Submits a command. After a failure as unavailable, it may or may not take effect. */
    public void submit(Command command, Answer<Directory> answer) {
        ask(command, answer.after(decided -> answer.accept(Objects.requireNonNull(copy.latest()))));
    }

    /** Answers with what the chronicle has after a cluster time. The cluster's version must have one. */
    public void readChronicle(long after, Answer<Chronicle> answer) {
        ask(
                new Command.ReadChronicle(after),
                answer.after(reply -> answer.accept(((ToServer.Chronicled) reply).chronicle())));
    }

    private void ask(Command command, Answer<ToServer> answer) {
        byte[] encoded = command.encode();
        try {
            // Commands carry what operators and processes have sent, and one that a replica cannot read would halt it.
            Command.read(new ByteReader(encoded));
        } catch (MalformedException malformed) {
            answer.fail(new Problem(Problem.Code.INVALID, "the command is not valid: " + malformed.getMessage()));
            return;
        }
        int bytes = encoded.length;
        if (pending.size() >= MAX_PENDING || pendingBytes + bytes > MAX_PENDING_BYTES) {
            answer.fail(OVERLOADED);
            return;
        }
        // It is random, so that a late answer to an earlier run of this server is not taken for a fresh one.
        long number = loop.random().nextLong();
        pending.put(number, new Pending(command, bytes, loop.nowMicros() + silence.patienceMicros(), answer));
        pendingBytes += bytes;
        send(number, true);
    }

    /** Submits this server's own order, which it has based on its present copy. No copy of it takes effect after a later one on the subject. */
    public void order(String subject, Command command, Answer<Directory> answer) {
        submit(new Command.Ordered(drawTicket(), subject, command), answer);
    }

    /** Submits an order that has been confirmed. If its ticket has lapsed, it runs the other step in place of answering. */
    public void submit(Command.Ordered order, Runnable ifLapsed, Answer<Directory> answer) {
        submit(order, Answer.of(answer::accept, problem -> {
            if (problem.equals(Orders.LAPSED)) {
                ifLapsed.run();
            } else {
                answer.fail(problem);
            }
        }));
    }

    /** Submits somebody else's order if they have confirmed it, and otherwise asks them to, in place of answering. */
    public void order(String subject, Command command, Confirmation confirmation, Answer<Directory> answer) {
        Runnable ask = () -> refresh(answer.after(fresh -> confirmation.ask().accept(drawTicket())));
        Ticket ticket = confirmation.ticket();
        if (ticket == null) {
            ask.run();
        } else {
            submit(new Command.Ordered(ticket, subject, command), ask, answer);
        }
    }

    /** Makes a ticket for an order that is based on this server's present copy. */
    public Ticket drawTicket() {
        return drawTicket(copy.version());
    }

    Ticket drawTicket(long version) {
        return new Ticket(loop.random().nextLong(), version, clock.now() + silence.patienceMicros());
    }

    public long clusterTime() {
        return clock.now();
    }

    /** Answers with a version that is at least as new as any that existed when this was called. */
    public void refresh(Answer<Directory> answer) {
        fence(0, answer);
    }

    /** Fences the ids born up to a time. All who ask while one such command is on its way share the next. */
    public void fence(long birth, Answer<Directory> answer) {
        if (nextFence.size() >= MAX_WAITING_FENCES) {
            answer.fail(OVERLOADED);
            return;
        }
        nextFence.add(answer);
        nextFenceBirth = Math.max(nextFenceBirth, birth);
        if (!fencing) {
            submitNextFence();
        }
    }

    public void onDecided(int from, ToServer.Decided decided) {
        if (!pending.containsKey(decided.request())) {
            return;
        }
        if (decided.update().length() > 0) {
            copy.offer(from, decided.update());
        }
        Answer<ToServer> answer = finish(decided.request());
        Problem refusal = copy.fork() != null ? copy.fork() : decided.refusal();
        if (refusal != null) {
            answer.fail(refusal);
        } else {
            answer.accept(decided);
        }
    }

    public void onChronicled(ToServer.Chronicled reply) {
        if (pending.containsKey(reply.request())) {
            finish(reply.request()).accept(reply);
        }
    }

    private void submitNextFence() {
        List<Answer<Directory>> answers = nextFence;
        fencing = !answers.isEmpty();
        if (fencing) {
            var fence = new Command.Fence(nextFenceBirth);
            nextFence = new ArrayList<>();
            nextFenceBirth = 0;
            submit(
                    fence,
                    Answer.of(
                            directory -> {
                                answers.forEach(answer -> answer.accept(directory));
                                submitNextFence();
                            },
                            problem -> {
                                answers.forEach(answer -> answer.fail(problem));
                                submitNextFence();
                            }));
        }
    }

    private void send(long number, boolean isFirst) {
        Pending waiting = pending.get(number);
        if (waiting == null) {
            return;
        }
        if (loop.nowMicros() >= waiting.deadlineMicros()) {
            finish(number).fail(UNAVAILABLE);
            return;
        }
        Problem fork = copy.fork();
        if (fork != null) {
            // The answer never comes within the call that submits.
            Answer<ToServer> answer = finish(number);
            loop.execute(() -> answer.fail(fork));
            return;
        }
        Directory directory = copy.latest();
        if (directory != null) {
            // Commands are few, so all replicas get each, and nobody has to know which of them leads.
            var request = new Request(
                    number, directory.history().bookmark(), directory.shares().revision(), waiting.command());
            long ageMicros = loop.nowMicros() - (waiting.deadlineMicros() - silence.patienceMicros());
            for (int holder : directory.layout().group(Directory.GROUP).holders()) {
                var mailbox = new Mailbox(holder, Mailbox.Kind.GROUP, Directory.GROUP);
                if (isFirst || !courier.mayBeOnItsWay(mailbox, waiting.bytes(), ageMicros)) {
                    courier.send(mailbox, request);
                }
            }
        }
        loop.schedule(silence.repeatMicros(), () -> send(number, false));
    }

    private Answer<ToServer> finish(long number) {
        Pending finished = Objects.requireNonNull(pending.remove(number));
        pendingBytes -= finished.bytes();
        return finished.answer();
    }
}
