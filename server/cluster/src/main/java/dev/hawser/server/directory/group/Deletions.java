package dev.hawser.server.directory.group;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.History;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.directory.copy.DirectoryCopy;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Takes deletions through their three steps, on the control loop. The directory logs the decision. The share's group logs that the share
 * has ended. Only then does the directory free the name, so two shares of one name never take commits at the same time.
 *
 * <p>Each step is safe to repeat. The server that was asked takes them at once, and whichever server leads the share's group takes up any
 * that it finds unfinished in the directory.
 *
 * <p>A deletion whose caller has given up may still be on its way, and must not strike a share that {@code create} has returned since. So
 * a ticket to delete a share is drawn only from a version that notes it, and every creation first has the share {@linkplain #keep kept}.
 *
 * <p>That must also work while the directory has no leader. So the share's group logs the ticket's version before the ticket is given out,
 * and can then <em>vouch</em> for a server's copy of the directory: no ticket is of a later version, and the share has not left the group
 * since. If such a copy has no note, then each ticket's note has been taken away, by an order that made the ticket lapse.
 */
public final class Deletions {
    private final Loop loop;
    private final Courier courier;
    private final Paths paths;
    private final DirectoryCopy copy;
    private final DirectoryClient client;
    private final List<Waiter> waiters = new ArrayList<>();
    private final Set<Integer> finishing = new HashSet<>();
    private final Map<Long, Question> questions = new HashMap<>();
    private List<ShareEntry> unfinished = List.of();

    private record Waiter(ShareEntry share, long deadlineMicros, Answer<Directory> answer) {}

    private record Question(long deadlineMicros, Runnable onAgreed) {}

    /** A group that is asked to vouch for a copy of the directory, and for having had these shares ever since. */
    private record Voucher(int group, List<ShareEntry> shares) {
        ToGroup question(long request, History history) {
            List<Integer> ids = shares.stream().map(ShareEntry::id).toList();
            List<Integer> moves = shares.stream().map(ShareEntry::moves).toList();
            return new ToGroup.Given(
                    List.of(history.bookmark()), new ToGroup.Vouch(request, history.risingVersion(), ids, moves));
        }
    }

    /** Passes on the first of several answers. */
    private static final class First<T> implements Answer<T> {
        private final Answer<T> answer;
        private boolean isGiven;

        First(Answer<T> answer) {
            this.answer = answer;
        }

        @Override
        public void accept(T value) {
            if (!isGiven) {
                isGiven = true;
                answer.accept(value);
            }
        }

        @Override
        public void fail(Problem problem) {
            if (!isGiven) {
                isGiven = true;
                answer.fail(problem);
            }
        }
    }

    public Deletions(Loop loop, Courier courier, Paths paths, DirectoryCopy copy, DirectoryClient client) {
        this.loop = loop;
        this.courier = courier;
        this.paths = paths;
        this.copy = copy;
        this.client = client;
        copy.onLearned(this::learn);
    }

    /** Answers with a version that lacks the share. After a failure as unavailable, the deletion may still take place. */
    public void delete(ShareEntry doomed, Confirmation confirmation, Answer<Directory> answer) {
        int id = doomed.id();
        Ticket ticket = confirmation.ticket();
        Runnable ask = () -> askToConfirm(id, confirmation, answer);
        if (ticket == null) {
            ask.run();
            return;
        }
        var order = new Command.Ordered(ticket, Orders.aboutShare(doomed.name()), new Command.BeginDelete(id));
        client.submit(order, ask, answer.after(directory -> {
            ShareEntry share = directory.shares().get(id);
            if (share == null) {
                answer.accept(directory);
            } else {
                waiters.add(new Waiter(share, loop.nowMicros() + paths.silence().patienceMicros(), answer));
                askGroup(share);
            }
        }));
    }

    private void askToConfirm(int id, Confirmation confirmation, Answer<Directory> answer) {
        client.submit(new Command.AskDelete(id, client.clusterTime()), answer.after(directory -> {
            ShareEntry share = copy.shares().get(id);
            if (share == null || share.deleting()) {
                confirmation.ask().accept(client.drawTicket());
            } else if (share.deletionAskedAt() == 0) {
                // A creation has taken the note away already, and later ones would not know of this ticket.
                askToConfirm(id, confirmation, answer);
            } else {
                noteInGroup(share, Objects.requireNonNull(copy.latest()), answer.after(confirmation.ask()));
            }
        }));
    }

    /** Answers with a ticket of the version, once the group that has the share in that version has logged it. */
    private void noteInGroup(ShareEntry share, Directory directory, Answer<Ticket> answer) {
        History history = directory.history();
        var first = new First<>(answer);
        long deadlineMicros = loop.nowMicros() + paths.silence().patienceMicros();
        repeatUntil(first, () -> {
            if (loop.nowMicros() < deadlineMicros) {
                ask(
                        share.group(),
                        request -> new ToGroup.NoteDeletion(request, history.risingVersion()),
                        () -> first.accept(client.drawTicket(history.version())));
            } else {
                first.fail(new Problem(
                        Problem.Code.UNAVAILABLE,
                        "'%s' cannot be deleted while group %d has no leader that can be reached; see 'hawser status'"
                                .formatted(share.name(), share.group())));
            }
        });
    }

    /**
     * Answers once no ticket from before the call can delete any of the shares. It fails as unavailable while one is being deleted, or while
     * the caller of a deletion has had too little time to confirm it. Otherwise frequent creations could keep a deletion out for ever.
     */
    public void keep(List<String> names, Answer<Boolean> answer) {
        var first = new First<>(answer);
        keepByDirectory(names, first);
        ifDirectoryIsSlow(first, () -> askGroupsToVouch(names, shares -> first.accept(true)));
    }

    /**
     * Returns an answer for the directory to give. If that is slow, the share's group answers in its place: a share that no ticket can have
     * deleted still has its name.
     */
    public Answer<ShareEntry> orVouchedFor(String name, Answer<ShareEntry> answer) {
        var first = new First<>(answer);
        ifDirectoryIsSlow(first, () -> {
            Directory known = copy.latest();
            if (known != null && known.provenance().phase() == Provenance.Phase.SERVING) {
                askGroupsToVouch(List.of(name), shares -> first.accept(shares.get(0)));
            }
        });
        return first;
    }

    private void ifDirectoryIsSlow(First<?> answer, Runnable askGroups) {
        loop.schedule(paths.silence().resendMicros(), () -> repeatUntil(answer, askGroups));
    }

    private void keepByDirectory(List<String> names, First<Boolean> answer) {
        client.refresh(answer.after(directory -> {
            if (answer.isGiven) {
                return;
            }
            ShareEntry threatened = names.stream()
                    .map(directory.shares()::get)
                    .filter(share -> share != null && isThreatened(share))
                    .findFirst()
                    .orElse(null);
            if (threatened == null) {
                answer.accept(true);
            } else if (threatened.deleting() || maySoonBeConfirmed(threatened)) {
                answer.fail(new Problem(
                        Problem.Code.UNAVAILABLE,
                        "an earlier share '" + threatened.name() + "' is still being deleted"));
            } else {
                var order = new Command.Ordered(
                        client.drawTicket(),
                        Orders.aboutShare(threatened.name()),
                        new Command.CallOffDelete(threatened.id()));
                Runnable lookAgain = () -> keepByDirectory(names, answer);
                client.submit(order, lookAgain, answer.after(next -> lookAgain.run()));
            }
        }));
    }

    /** A share that is moving cannot be deleted, so its creators would wait for nothing, and again after each repeat of the deletion. */
    private boolean maySoonBeConfirmed(ShareEntry doomed) {
        return !doomed.isMoving()
                && client.clusterTime() - doomed.deletionAskedAt()
                        < paths.silence().unreachableMicros();
    }

    /** Tells where the shares are, if this server's copy has all of them without a note, and their groups vouch for it. */
    private void askGroupsToVouch(List<String> names, Consumer<List<ShareEntry>> onVouched) {
        Directory known = copy.latest();
        if (known == null || copy.fork() != null) {
            return;
        }
        Map<Integer, List<ShareEntry>> byGroup = new TreeMap<>();
        for (String name : names) {
            ShareEntry share = known.shares().get(name);
            if (share == null || isThreatened(share)) {
                return;
            }
            byGroup.computeIfAbsent(share.group(), group -> new ArrayList<>()).add(share);
        }
        History history = known.history();
        // Each need is met by any one of its vouchers.
        List<List<Voucher>> needs = new ArrayList<>();
        byGroup.forEach((group, shares) -> {
            needs.add(List.of(new Voucher(
                    group, shares.stream().filter(share -> !share.isMoving()).toList())));
            // A move may have ended unheard. A later ticket was then noted in the source or in the target, so both must
            // vouch.
            shares.stream()
                    .filter(ShareEntry::isMoving)
                    .forEach(share -> needs.add(List.of(
                            new Voucher(group, List.of(share)),
                            new Voucher(share.movingTo(), List.of(share.afterMove(share.movingTo()))))));
        });
        List<ShareEntry> vouchedFor = new ArrayList<>();
        for (List<Voucher> need : List.copyOf(needs)) {
            for (Voucher voucher : need) {
                ask(voucher.group, request -> voucher.question(request, history), () -> {
                    if (needs.remove(need)) {
                        vouchedFor.addAll(voucher.shares);
                        if (needs.isEmpty()) {
                            onVouched.accept(vouchedFor);
                        }
                    }
                });
            }
        }
    }

    private static boolean isThreatened(ShareEntry share) {
        return share.deleting() || share.deletionAskedAt() != 0;
    }

    private void repeatUntil(First<?> answer, Runnable step) {
        if (!answer.isGiven) {
            step.run();
            loop.schedule(paths.silence().resendMicros(), () -> repeatUntil(answer, step));
        }
    }

    private void ask(int group, LongFunction<ToGroup> question, Runnable onAgreed) {
        // It is random, so that a late answer to an earlier run of this server is not taken for a fresh one.
        long request = loop.random().nextLong();
        questions.put(request, new Question(loop.nowMicros() + paths.silence().patienceMicros(), onAgreed));
        paths.sendToLeader(courier, group, question.apply(request));
    }

    public void onAgreed(long request) {
        Question question = questions.remove(request);
        if (question != null) {
            question.onAgreed.run();
        }
    }

    /** Deletes nothing, as no share has the name, but makes earlier orders to create one lapse. */
    public void deleteAbsent(String name, Confirmation confirmation, Answer<Directory> answer) {
        client.order(Orders.aboutAbsentShare(name), new Command.Fence(0), confirmation, answer);
    }

    /** Takes a group's word that it has dropped the share. */
    public void onDropped(int id) {
        if (finishing.add(id)) {
            client.submit(
                    new Command.FinishDelete(id),
                    Answer.of(directory -> finishing.remove(id), problem -> finishing.remove(id)));
        }
    }

    public void tick() {
        questions.values().removeIf(question -> loop.nowMicros() >= question.deadlineMicros);
        waiters.removeIf(waiter -> {
            boolean overdue = loop.nowMicros() >= waiter.deadlineMicros;
            if (overdue) {
                waiter.answer.fail(new Problem(
                        Problem.Code.UNAVAILABLE,
                        ("the deletion of '%s' has begun, and will finish by itself. It waits for group %d, or for a commit in"
                                        + " doubt on the share; see 'hawser status'")
                                .formatted(waiter.share.name(), waiter.share.group())));
            }
            return overdue;
        });
        for (ShareEntry share : unfinished) {
            Leaders.Leader leader = paths.leaders().leaderOf(share.group());
            if (leader != null && leader.server() == courier.self() && !finishing.contains(share.id())) {
                askGroup(share);
            }
        }
    }

    private void askGroup(ShareEntry share) {
        paths.sendToLeader(
                courier,
                share.group(),
                new ToGroup.Delete(
                        share.id(), share.qualifiedName(), copy.shares().deleted()));
    }

    private void learn(Directory directory) {
        unfinished = directory.shares().deleting();
        waiters.removeIf(waiter -> {
            boolean done = directory.shares().get(waiter.share.id()) == null;
            if (done) {
                waiter.answer.accept(directory);
            }
            return done;
        });
    }
}
