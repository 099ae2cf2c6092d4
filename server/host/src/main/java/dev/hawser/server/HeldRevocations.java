package dev.hawser.server;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Revoker;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.HeldRevocation;
import dev.hawser.server.directory.Orders;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revocations that this server enforces though its copy of the directory lacks them. Shares work without the directory, so revoking must
 * too. A server saves them, passes them to all others, and orders them until the directory has them. They only ever add refusals, so they
 * may arrive in any order and any number of times. It runs on the control loop.
 *
 * <p>Its file has a list of {@link HeldRevocation}s.
 */
public final class HeldRevocations {
    private static final Logger LOG = LoggerFactory.getLogger(HeldRevocations.class);

    private static final String FILE_NAME = "revocations";

    /** Every server sends all of them to every other, again and again. */
    private static final int MAX = 256;

    private static final int SPREAD_TICKS = 5;

    /** As a rule the operator's own order is recorded by then. */
    private static final int ORDER_AFTER_TICKS = 20;

    private final Control control;
    private final Courier courier;
    private final CheckedFile file;
    private final Loop diskLoop;

    private volatile List<HeldRevocation> held;
    private volatile Sum sum = new Sum(Revocations.NONE, List.of(), Revocations.NONE);
    private volatile List<HeldRevocation> saved;
    private boolean isSaving;
    private boolean isOrdering;
    private int ticksHeld;

    private record Sum(Revocations recorded, List<HeldRevocation> held, Revocations inForce) {}

    /** Reads the file, which blocks. */
    HeldRevocations(Control control, Courier courier, Disk disk, Loop diskLoop) throws IOException {
        this.control = control;
        this.courier = courier;
        this.diskLoop = diskLoop;
        file = new CheckedFile(disk, FILE_NAME);
        saved = on(disk);
        held = saved;
    }

    /** Returns those that a data folder has. It blocks. */
    public static List<HeldRevocation> on(Disk disk) throws IOException {
        var file = new CheckedFile(disk, FILE_NAME);
        ByteReader in = file.read();
        if (in == null && file.exists()) {
            LOG.warn("The file {} is damaged. Repeat any 'hawser revoke' that has not succeeded", FILE_NAME);
        }
        return in == null ? List.of() : in.readList(HeldRevocation::read);
    }

    /** Returns the recorded and the held ones together. Every session asks at each tick, from any thread. */
    @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as adding them up.
    Revocations inForce() {
        // A held one is dropped only after the copy has got it, so reading in this order misses none.
        List<HeldRevocation> present = held;
        Revocations recorded = recorded();
        if (present.isEmpty()) {
            return recorded;
        }
        Sum known = sum;
        if (known.recorded != recorded || known.held != present) {
            known = new Sum(recorded, present, recorded.plus(present));
            sum = known;
        }
        return known.inForce;
    }

    /** Returns those that a restart would not lose. Any thread may ask. */
    List<Revocation> saved() {
        return held.stream()
                .filter(saved::contains)
                .map(HeldRevocation::revocation)
                .toList();
    }

    /** Takes one from an operator, and tells whether it is held now. It is not if it adds nothing to the directory, or there are too many. */
    boolean hold(HeldRevocation given) {
        if (take(given)) {
            save();
            spread();
        }
        return held.stream().anyMatch(each -> each.includes(given));
    }

    void onRevoked(ToServer.Revoked news) {
        news.held().forEach(this::take);
        save();
    }

    void tick() {
        Revocations recorded = recorded();
        if (held.stream().anyMatch(each -> each.isSpent(recorded))) {
            held = held.stream().filter(each -> !each.isSpent(recorded)).toList();
        }
        save();
        ticksHeld = held.isEmpty() ? 0 : ticksHeld + 1;
        if (ticksHeld % SPREAD_TICKS == 1) {
            spread();
            if (ticksHeld > ORDER_AFTER_TICKS) {
                orderNext();
            }
        }
    }

    private boolean take(HeldRevocation news) {
        if (news.isSpent(recorded()) || held.stream().anyMatch(each -> each.includes(news))) {
            return false;
        }
        List<HeldRevocation> more = Stream.concat(held.stream().filter(each -> !news.includes(each)), Stream.of(news))
                .toList();
        if (more.size() > MAX) {
            return false;
        }
        held = more;
        return true;
    }

    private Revocations recorded() {
        Directory directory = control.copy().latest();
        return directory == null ? Revocations.NONE : directory.revocations();
    }

    private void spread() {
        Directory directory = control.copy().latest();
        if (directory != null) {
            directory.layout().members().stream()
                    .map(ServerEntry::id)
                    .filter(server -> server != control.self())
                    .forEach(server -> courier.send(Mailbox.ofServer(server), new ToServer.Revoked(held)));
        }
    }

    /** The order lapses if an operator has given another since this server's copy, which may have let the subject back in. */
    private void orderNext() {
        Revocations recorded = recorded();
        Command.Revoke next = held.stream()
                .filter(each -> !each.isSpent(recorded))
                .map(each -> Revoker.commandFor(each.revocation(), control.loop()))
                .filter(command -> command.fitsInto(recorded))
                .findFirst()
                .orElse(null);
        if (next == null || isOrdering) {
            return;
        }
        isOrdering = true;
        control.client()
                .order(
                        Orders.OPERATOR,
                        next,
                        Answer.of(
                                directory -> {
                                    isOrdering = false;
                                    orderNext();
                                },
                                problem -> isOrdering = false));
    }

    /** A folder that has no directory yet must stay empty, as it belongs to no cluster. */
    private void save() {
        List<HeldRevocation> saving = held;
        if (isSaving || saving.equals(saved) || control.copy().saved() == null) {
            return;
        }
        isSaving = true;
        byte[] bytes = new ByteWriter().writeList(saving, HeldRevocation::write).toArray();
        diskLoop.execute(() -> {
            try {
                file.write(bytes);
                control.loop().execute(() -> saved = saving);
            } catch (IOException failure) {
                // The log and the directory report a disk that has failed, and the next tick tries again.
                LOG.debug("Cannot save the revocations that the directory lacks", failure);
            }
            control.loop().execute(() -> isSaving = false);
        });
    }
}
