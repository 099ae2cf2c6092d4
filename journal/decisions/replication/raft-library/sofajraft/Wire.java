package dev.hawser.replication.sofa;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcProcessor;
import com.alipay.sofa.jraft.rpc.RpcRequests.*;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.ConnectionClosedEventListener;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One replica's requests and answers over the mesh. Appends and their answers are handled on the loop that receives them,
 * which saves the two changes of thread that the library's own transport makes.
 */
final class Wire implements RpcServer {
    private static final List<Message> KINDS = List.of(
            AppendEntriesRequest.getDefaultInstance(), AppendEntriesResponse.getDefaultInstance(),
            RequestVoteRequest.getDefaultInstance(), RequestVoteResponse.getDefaultInstance(),
            InstallSnapshotRequest.getDefaultInstance(), InstallSnapshotResponse.getDefaultInstance(),
            GetFileRequest.getDefaultInstance(), GetFileResponse.getDefaultInstance(),
            TimeoutNowRequest.getDefaultInstance(), TimeoutNowResponse.getDefaultInstance(),
            ErrorResponse.getDefaultInstance());
    private static final int HEADER_BYTES = 27;

    private final int group;
    private final Mesh mesh;
    private final Loop loop;
    private final Gate gate;
    private final Map<String, RpcProcessor<Object>> processors = new HashMap<>();
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final AtomicLong lastCall;

    private record Call(Message request, InvokeCallback callback, long deadlineMicros) {}

    Wire(int group, Mesh mesh, Loop loop, Gate gate) {
        this.group = group;
        this.mesh = mesh;
        this.loop = loop;
        this.gate = gate;
        this.lastCall = new AtomicLong(loop.random().nextLong());
        RaftRpcServerFactory.addRaftRequestProcessors(this);
        MeshRpc.WIRES.put(group, this);
    }

    void ask(int to, Message request, InvokeCallback callback, long timeoutMillis) {
        long call = lastCall.incrementAndGet();
        calls.put(call, new Call(request, callback, loop.nowMicros() + 1000 * timeoutMillis));
        if (!(request instanceof RequestVoteRequest vote) || gate.mayStand(vote)) {
            send(to, call, true, request);
        }
    }

    void expireCalls() {
        calls.forEach((id, call) -> {
            if (call.deadlineMicros() < loop.nowMicros() && calls.remove(id) != null) {
                call.callback().executor().execute(() -> call.callback().complete(null, new InvokeTimeoutException()));
            }
        });
    }

    private void send(int to, long call, boolean isRequest, Message message) {
        byte[] bytes = new byte[HEADER_BYTES + message.getSerializedSize()];
        ByteBuffer.wrap(bytes).put((byte) (isRequest ? 1 : 0)).put((byte) KINDS.indexOf(message.getDefaultInstanceForType()))
                .putLong(call).putLong(gate.incarnation).put((byte) (gate.isRejoining() ? 1 : 0)).putLong(gate.readmission(to));
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // The library's pipeline needs its requests in order, and the mesh keeps the order only of what one loop sends.
        loop.execute(() -> mesh.send(new Mailbox(to, Mailbox.Kind.RAFT, group), bytes));
    }

    void receive(int from, byte[] bytes) {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        boolean isRequest = header.get() == 1;
        Message message;
        try {
            message = KINDS.get(header.get()).getParserForType().parseFrom(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        long id = header.getLong();
        long incarnation = header.getLong();
        boolean rejoining = header.get() == 1;
        gate.onReadmission(header.getLong());
        if (isRequest) {
            RpcContext context = new Answer(from, id, peers.computeIfAbsent(from, server -> new Peer()));
            Runnable handle = () -> processors.get(message.getClass().getName()).handleRequest(context, message);
            if (message instanceof AppendEntriesRequest) {
                handle.run();
            } else if (!(message instanceof TimeoutNowRequest && gate.isRejoining())) {
                ForkJoinPool.commonPool().execute(handle);
            }
            return;
        }
        Call call = calls.get(id);
        if (call != null) {
            gate.onAnswer(from, incarnation, rejoining, call.request(), message, () -> {
                if (calls.remove(id) == null) {
                    return;
                } else if (message instanceof AppendEntriesResponse) {
                    call.callback().complete(message, null);
                } else {
                    call.callback().executor().execute(() -> call.callback().complete(message, null));
                }
            });
        }
    }

    private final class Answer implements RpcContext {
        private final int to;
        private final long call;
        private final Connection connection;

        Answer(int to, long call, Connection connection) {
            this.to = to;
            this.call = call;
            this.connection = connection;
        }

        @Override
        public void sendResponse(Object response) {
            send(to, call, false, (Message) response);
        }

        @Override
        public Connection getConnection() {
            return connection;
        }

        @Override
        public String getRemoteAddress() {
            return "s" + to;
        }
    }

    private static final class Peer implements Connection {
        private final Map<String, Object> attributes = new ConcurrentHashMap<>();

        @Override
        public Object getAttribute(String key) {
            return attributes.get(key);
        }

        @Override
        public void setAttribute(String key, Object value) {
            attributes.put(key, value);
        }

        @Override
        public Object setAttributeIfAbsent(String key, Object value) {
            return attributes.putIfAbsent(key, value);
        }

        @Override
        public void close() {}
    }

    @Override
    @SuppressWarnings("unchecked")
    public void registerProcessor(RpcProcessor<?> processor) {
        processors.put(processor.interest(), (RpcProcessor<Object>) processor);
    }

    @Override
    public void registerConnectionClosedEventListener(ConnectionClosedEventListener listener) {}

    @Override
    public int boundPort() {
        return group + 1;
    }

    @Override
    public boolean isStarted() {
        return true;
    }

    @Override
    public boolean init(Void nothing) {
        return true;
    }

    @Override
    public void shutdown() {}
}
