package dev.hawser.simulation.cluster;

import dev.hawser.TransactionId;
import dev.hawser.client.transaction.TransactionIds;
import dev.hawser.client.values.CollectionKey;
import dev.hawser.client.values.CollectionKind;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Dialer;
import dev.hawser.kernel.runtime.Link;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.List;

/** One session of a client with a bug: it submits a first attempt under whatever id it is given, and then leaves. */
final class Forgery implements Link.Listener {
    private final Link link;
    private final TxId id;
    private final List<Write> writes;
    private final List<String> shares;

    Forgery(Dialer dialer, String gateway, TransactionId id, String counter, List<String> shares) {
        this.id = TransactionIds.toKernel(id);
        this.shares = shares;
        writes = List.of(
                new Change.Add(CollectionKey.of(counter, CollectionKind.COUNTER).prefix(), 1));
        link = dialer.dial(gateway, this);
        link.send(new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()).encode());
    }

    @Override
    public void onMessage(byte[] bytes) {
        for (Message message : Wiretap.unpack(false, bytes)) {
            if (message instanceof ToProcess.Welcome) {
                link.send(new ToGateway.Open(1, shares, false).encode());
            } else if (message instanceof ToProcess.Opened opened) {
                submitTo(opened.shares());
            } else if (message instanceof ToProcess.Committed || message instanceof ToProcess.Denied) {
                link.close();
            }
        }
    }

    private void submitTo(List<Integer> shareIds) {
        List<Part> parts = shareIds.stream()
                .sorted()
                .map(share -> new Part(share, List.of(), List.of(), writes))
                .toList();
        link.send(new ToGateway.Submit(new Attempt(id, 1, 0, 0, 0, parts)).encode());
    }

    @Override
    public void onDrained() {}

    @Override
    public void onClosed(String reason) {}
}
