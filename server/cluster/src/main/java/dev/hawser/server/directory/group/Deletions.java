package dev.hawser.server.directory.group;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.ShareEntry;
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
        client.order(
                Orders.aboutShare(doomed.name()), new Command.BeginDelete(id), confirmation, answer.after(directory -> {
                    ShareEntry share = directory.shares().get(id);
                    if (share == null) {
                        answer.accept(directory);
                    } else {
                        waiters.add(new Waiter(
                                share, loop.nowMicros() + paths.silence().patienceMicros(), answer));
                        askGroup(share);
                    }
                }));
    }

    /** Deletes nothing, as no share has the name, but makes earlier orders to create one lapse. */
    public void deleteAbsent(String name, Confirmation confirmation, Answer<Directory> answer) {
        client.order(Orders.aboutShare(name), new Command.Fence(0), confirmation, answer);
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
