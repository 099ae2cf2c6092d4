package dev.hawser.replication.sofa;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.wal.GroupLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The library's log and vote in our write-ahead log. Its threads block here until the fsync, as it expects. A command is
 * stored as a last part, and the library's own entries, in its encoding, as parts that are not.
 */
final class WalStorage extends DefaultJRaftServiceFactory {
    private final GroupLog log;
    private final List<Entry> entries;
    private long firstIndex;
    private LogEntryCodecFactory codec;

    WalStorage(GroupLog log, List<Entry> recovered) {
        this.log = log;
        this.entries = new ArrayList<>(recovered);
        this.firstIndex = recovered.isEmpty() ? 1 : recovered.get(0).index();
    }

    synchronized void discard() {
        log.discard(Position.START);
    }

    synchronized long lastIndex() {
        return firstIndex + entries.size() - 1;
    }

    synchronized int term() {
        return log.state().term();
    }

    private boolean durably(Runnable change) {
        var synced = new CompletableFuture<Boolean>();
        synchronized (this) {
            change.run();
            log.whenSynced(() -> synced.complete(true));
        }
        return synced.join();
    }

    static byte[] bytes(ByteBuffer data) {
        if (data.hasArray() && data.remaining() == data.array().length) {
            return data.array();
        }
        byte[] bytes = new byte[data.remaining()];
        data.duplicate().get(bytes);
        return bytes;
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
        return new Log();
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
        return new Vote();
    }

    private final class Log implements LogStorage {
        @Override
        public boolean init(LogStorageOptions options) {
            codec = options.getLogEntryCodecFactory();
            for (long index = firstIndex; index <= lastIndex(); index++) {
                LogEntry entry = getEntry(index);
                if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
                    var old = entry.getOldPeers() == null ? new Configuration() : new Configuration(entry.getOldPeers(), entry.getOldLearners());
                    options.getConfigurationManager()
                            .add(new ConfigurationEntry(entry.getId(), new Configuration(entry.getPeers(), entry.getLearners()), old));
                }
            }
            return true;
        }

        @Override
        public void shutdown() {}

        @Override
        public long getFirstLogIndex() {
            synchronized (WalStorage.this) {
                return firstIndex;
            }
        }

        @Override
        public long getLastLogIndex() {
            return lastIndex();
        }

        @Override
        public LogEntry getEntry(long index) {
            Entry stored;
            synchronized (WalStorage.this) {
                if (index < firstIndex || index > lastIndex()) {
                    return null;
                }
                stored = entries.get((int) (index - firstIndex));
            }
            var part = (Operation.Part) stored.operation();
            if (!part.last()) {
                return codec.decoder().decode(part.bytes());
            }
            var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
            entry.setId(new LogId(index, stored.term()));
            entry.setData(ByteBuffer.wrap(part.bytes()));
            return entry;
        }

        @Override
        @SuppressWarnings("deprecation")
        public long getTerm(long index) {
            LogEntry entry = getEntry(index);
            return entry == null ? 0 : entry.getId().getTerm();
        }

        @Override
        public boolean appendEntry(LogEntry entry) {
            return appendEntries(List.of(entry)) == 1;
        }

        @Override
        public int appendEntries(List<LogEntry> appended) {
            durably(() -> {
                for (LogEntry entry : appended) {
                    boolean isCommand = entry.getType() == EntryType.ENTRY_TYPE_DATA;
                    var part = new Operation.Part(isCommand ? bytes(entry.getData()) : codec.encoder().encode(entry), isCommand);
                    var stored = new Entry((int) entry.getId().getTerm(), entry.getId().getIndex(), part);
                    entries.add(stored);
                    log.append(stored);
                }
            });
            return appended.size();
        }

        @Override
        public boolean truncatePrefix(long firstKept) {
            if (firstKept > lastIndex()) {
                return reset(firstKept);
            }
            return durably(() -> {
                entries.subList(0, (int) Math.max(firstKept - firstIndex, 0)).clear();
                firstIndex = Math.max(firstIndex, firstKept);
                log.release(firstKept - 1, 0);
            });
        }

        @Override
        public boolean truncateSuffix(long lastKept) {
            return durably(() -> {
                entries.removeIf(entry -> entry.index() > lastKept);
                log.truncateFrom(lastKept + 1);
            });
        }

        @Override
        public boolean reset(long nextIndex) {
            return durably(() -> {
                entries.clear();
                firstIndex = nextIndex;
                log.replaceAll(List.of());
                log.release(nextIndex - 1, 0);
            });
        }
    }

    private final class Vote implements RaftMetaStorage {
        private int group;

        @Override
        public boolean init(RaftMetaStorageOptions options) {
            group = Integer.parseInt(options.getNode().getGroupId().substring(1));
            return true;
        }

        @Override
        public void shutdown() {}

        @Override
        public boolean setTerm(long term) {
            return setTermAndVotedFor(term, getVotedFor());
        }

        @Override
        public long getTerm() {
            return term();
        }

        @Override
        public boolean setVotedFor(PeerId peer) {
            return setTermAndVotedFor(getTerm(), peer);
        }

        @Override
        public PeerId getVotedFor() {
            synchronized (WalStorage.this) {
                int server = log.state().votedFor();
                return server == 0 ? PeerId.emptyPeer() : MeshRpc.peer(server, group);
            }
        }

        @Override
        public boolean setTermAndVotedFor(long term, PeerId peer) {
            return durably(() -> log.setVote((int) term, peer.isEmpty() ? 0 : MeshRpc.server(peer.getEndpoint())));
        }
    }
}
