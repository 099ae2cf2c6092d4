package dev.hawser.simulation.cluster;

import dev.hawser.TransactionId;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One session of a client with a bug: it submits a first attempt under whatever id it is given, and then leaves. */
public final class Forgery implements Link.Listener {
    private final Link link;
    private final List<String> shares;
    private final CompletableFuture<Forgery> opened;
    private final CompletableFuture<Message> verdict = new CompletableFuture<>();
    private final Map<Integer, SignedBookmark> told = new TreeMap<>();
    private @Nullable Problem dismissal;
    private List<Integer> shareIds = List.of();

    /** Completes the future once the shares are open. */
    Forgery(
            Dialer dialer,
            String gateway,
            List<String> shares,
            List<SignedBookmark> seen,
            CompletableFuture<Forgery> opened) {
        this.shares = shares;
        this.opened = opened;
        link = dialer.dial(gateway, this);
        link.send(new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of())
                .with(seen)
                .encode());
    }

    /** Returns the last bookmark that the gateway has given it for the group. */
    public SignedBookmark bookmarkIn(int group) {
        return Objects.requireNonNull(told.get(group));
    }

    /** Returns why the gateway has ended the session, if it has. */
    public @Nullable Problem dismissal() {
        return dismissal;
    }

    /** Claims to have seen so much of a group's history. */
    public void claim(SignedBookmark bookmark) {
        link.send(new ToGateway.Bookmarks(List.of(bookmark)).encode());
    }

    /** Adds one to a counter in each of the shares, and returns the verdict. */
    public CompletableFuture<Message> submit(TransactionId id, String counter) {
        return submit(id, 0, List.of(), List.of(new Change.Add(keyOf(counter), 1)));
    }

    /** Only requires a counter in each of the shares to have this value, which the library has no call for. */
    public CompletableFuture<Message> require(TransactionId id, long snapshot, String counter, long value) {
        return submit(id, snapshot, List.of(new Guard.Between(keyOf(counter), value, value)), List.of());
    }

    private CompletableFuture<Message> submit(TransactionId id, long snapshot, List<Guard> guards, List<Write> writes) {
        List<Part> parts = shareIds.stream()
                .sorted()
                .map(share -> new Part(share, List.of(), guards, writes))
                .toList();
        link.send(new ToGateway.Submit(new Attempt(TransactionIds.toKernel(id), 1, 0, snapshot, 0, parts)).encode());
        return verdict;
    }

    public void leave() {
        link.close();
    }

    private static Key keyOf(String counter) {
        return CollectionKey.of(counter, CollectionKind.COUNTER).prefix();
    }

    @Override
    public void onMessage(byte[] bytes) {
        for (Message message : Wiretap.unpack(false, bytes)) {
            if (message instanceof ToProcess.Welcome) {
                link.send(new ToGateway.Open(1, shares, false).encode());
            } else if (message instanceof ToProcess.Bookmarks news) {
                news.bookmarks().forEach(bookmark -> told.put(bookmark.group(), bookmark));
            } else if (message instanceof ToProcess.Goodbye goodbye) {
                dismissal = goodbye.problem();
            } else if (message instanceof ToProcess.Opened reply) {
                shareIds = reply.shares();
                opened.complete(this);
            } else if (message instanceof ToProcess.Committed || message instanceof ToProcess.Denied) {
                link.close();
                verdict.complete(message);
            }
        }
    }

    @Override
    public void onDrained() {}

    @Override
    public void onClosed(String reason) {}
}
