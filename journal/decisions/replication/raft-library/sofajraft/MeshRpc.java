package dev.hawser.replication.sofa;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The library finds its transport through a service loader, once for the process. So a process can hold one server. */
@SPI(priority = 10)
public final class MeshRpc implements RaftRpcFactory {
    static final Map<Integer, Wire> WIRES = new ConcurrentHashMap<>();

    static PeerId peer(int server, int group) {
        return new PeerId("s" + server, group + 1);
    }

    static int server(Endpoint endpoint) {
        return Integer.parseInt(endpoint.getIp().substring(1));
    }

    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("each replica has its own Wire");
    }

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return new RpcClient() {
            @Override
            public boolean init(RpcOptions options) {
                return true;
            }

            @Override
            public void shutdown() {}

            @Override
            public boolean checkConnection(Endpoint endpoint) {
                return true;
            }

            @Override
            public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
                return true;
            }

            @Override
            public void closeConnection(Endpoint endpoint) {}

            @Override
            public void registerConnectEventListener(ReplicatorGroup group) {}

            @Override
            public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
                throw new UnsupportedOperationException("only pings are synchronous, and the mesh is always connected");
            }

            @Override
            public void invokeAsync(Endpoint to, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis) {
                WIRES.get(to.getPort() - 1).ask(server(to), (Message) request, callback, timeoutMillis);
            }
        };
    }
}
