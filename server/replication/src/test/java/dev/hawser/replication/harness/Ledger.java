package dev.hawser.replication.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.StateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** A state machine that counts commands, and checks them and the contract of {@link StateMachine} as it goes. */
public final class Ledger implements StateMachine {
    private static final int CHUNKS = 4;
    private static final int CHUNK_BYTES = 700;

    private final int server;
    private final History history;
    private final ArrayDeque<byte[]> proposed = new ArrayDeque<>();
    private int count;
    private boolean leading;
    private boolean busy;
    private boolean stalled;
    private int installs;
    private long roomForLongerLog = Long.MAX_VALUE;
    private long roomForLog;
    private Runnable afterApply = () -> {};

    Ledger(int server, History history) {
        this.server = server;
        this.history = history;
    }

    /** Without room beyond the usual length of the log, a replica takes no rest between checkpoints. */
    public Ledger withRoomForLog(long bytes) {
        roomForLog = bytes;
        return this;
    }

    @Override
    public long roomForLog() {
        return roomForLog;
    }

    @Override
    public long roomForLongerLog() {
        return roomForLongerLog;
    }

    public void setRoomForLongerLog(long bytes) {
        roomForLongerLog = bytes;
    }

    public void setBusy(boolean isBusy) {
        busy = isBusy;
    }

    @Override
    public boolean mayCheckpoint() {
        return !busy;
    }

    public void setStalled(boolean isStalled) {
        stalled = isStalled;
    }

    @Override
    public boolean mayApply() {
        return !stalled;
    }

    public int count() {
        return count;
    }

    public int installs() {
        return installs;
    }

    public int inFlight() {
        return proposed.size();
    }

    public boolean isLeading() {
        return leading;
    }

    public void afterApply(Runnable task) {
        afterApply = task;
    }

    void expect(byte[] command) {
        proposed.add(command);
    }

    @Override
    public void apply(long index, byte[] command) {
        if (leading && !Arrays.equals(command, proposed.poll())) {
            throw new AssertionError("leader " + server + " applies what it did not propose next, at " + index);
        }
        history.onApplied(server, count++, index, Arrays.hashCode(command));
        afterApply.run();
    }

    @Override
    public Checkpoint checkpoint() {
        byte[] chunk = ByteBuffer.allocate(CHUNK_BYTES).putInt(count).array();
        Iterator<byte[]> chunks = Collections.nCopies(CHUNKS, chunk).iterator();
        return () -> chunks.hasNext() ? chunks.next() : null;
    }

    @Override
    public Restore restore() {
        List<byte[]> chunks = new ArrayList<>();
        return new Restore() {
            @Override
            public void accept(byte[] chunk) {
                chunks.add(chunk);
            }

            @Override
            public void install(long index) {
                assertThat(leading).isFalse();
                assertThat(chunks).hasSize(CHUNKS);
                int restored = ByteBuffer.wrap(chunks.get(0)).getInt();
                assertThat(restored).isGreaterThanOrEqualTo(count);
                count = restored;
                installs++;
            }
        };
    }

    @Override
    public void onLead(int term) {
        assertThat(leading).isFalse();
        history.onLead(server, term, count);
        leading = true;
    }

    @Override
    public void onFollow() {
        assertThat(leading).isTrue();
        leading = false;
        proposed.clear();
    }
}
