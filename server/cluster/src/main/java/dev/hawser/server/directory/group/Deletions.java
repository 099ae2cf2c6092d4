package dev.hawser.server.directory.group;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.directory.copy.DirectoryCopy;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToGroup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes deletions through their three steps, on the control loop. The directory logs the decision. The share's group logs that the share
 * has ended. Only then does the directory free the name, so two shares of one name never take commits at the same time.
 *
 * <p>Each step is safe to repeat. The server that was asked takes them at once, and whichever server leads the share's group takes up any
 * that it finds unfinished in the directory.
 *
 * <p>A deletion whose caller has given up may still be on its way, and must not strike a share that {@code create} has returned since. So
 * a ticket to delete a share is drawn only from a version that notes it, and every creation first has the share {@linkplain #keep kept}.
 */
public final class Deletions {
    private final Loop loop;
    private final Courier courier;
    private final Paths paths;
    private final DirectoryCopy copy;
    private final DirectoryClient client;
    private final List<Waiter> waiters = new ArrayList<>();
    private final Set<Integer> finishing = new HashSet<>();
    private List<ShareEntry> unfinished = List.of();

    private record Waiter(ShareEntry share, long deadlineMicros, Answer<Directory> answer) {}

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
            if (share != null && share.deletionAskedAt() == 0) {
                // A creation has taken the note away already, and later ones would not know of this ticket.
                askToConfirm(id, confirmation, answer);
            } else {
                confirmation.ask().accept(client.drawTicket(List.of()));
            }
        }));
    }

    /**
     * Answers once no ticket from before the call can delete any of the shares. It fails as unavailable while one is being deleted, or while
     * the caller of a deletion has had too little time to confirm it. Otherwise frequent creations could keep a deletion out for ever.
     */
    public void keep(List<String> names, Answer<Directory> answer) {
        client.refresh(answer.after(directory -> {
            ShareEntry threatened = names.stream()
                    .map(directory.shares()::get)
                    .filter(share -> share != null && (share.deleting() || share.deletionAskedAt() != 0))
                    .findFirst()
                    .orElse(null);
            if (threatened == null) {
                answer.accept(directory);
            } else if (threatened.deleting()
                    || client.clusterTime() - threatened.deletionAskedAt()
                            < paths.silence().unreachableMicros()) {
                answer.fail(new Problem(
                        Problem.Code.UNAVAILABLE,
                        "an earlier share '" + threatened.name() + "' is still being deleted"));
            } else {
                var order = new Command.Ordered(
                        client.drawTicket(List.of()),
                        Orders.aboutShare(threatened.name()),
                        new Command.CallOffDelete(threatened.id()));
                Runnable lookAgain = () -> keep(names, answer);
                client.submit(order, lookAgain, answer.after(next -> lookAgain.run()));
            }
        }));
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
            Paths.Leader leader = paths.leaderOf(share.group());
            if (leader != null && leader.server() == courier.self() && !finishing.contains(share.id())) {
                askGroup(share);
            }
        }
    }

    private void askGroup(ShareEntry share) {
        paths.sendToLeader(
                courier,
                share.group(),
                new ToGroup.Delete(share.id(), copy.shares().deleted()));
    }

    private void learn(Directory directory) {
        unfinished = directory.shares().stream().filter(ShareEntry::deleting).toList();
        waiters.removeIf(waiter -> {
            boolean done = directory.shares().get(waiter.share.id()) == null;
            if (done) {
                waiter.answer.accept(directory);
            }
            return done;
        });
    }
}
