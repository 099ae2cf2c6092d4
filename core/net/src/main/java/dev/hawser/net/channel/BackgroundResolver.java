package dev.hawser.net.channel;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.resolver.InetSocketAddressResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Asks the system's resolver, which blocks, on threads that exist only while there are names to look up. */
final class BackgroundResolver extends InetNameResolver {
    static final AddressResolverGroup<InetSocketAddress> GROUP = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
            var names = new BackgroundResolver(loop, POOL);
            return new InetSocketAddressResolver(loop, names) {
                @Override
                protected void doResolve(InetSocketAddress named, Promise<InetSocketAddress> promise) {
                    int turn = FAILURES.getOrDefault(named, 0);
                    names.lookUp(
                            named.getHostString(),
                            promise,
                            all -> new InetSocketAddress(all.get(Math.floorMod(turn, all.size())), named.getPort()));
                }
            };
        }
    };

    private static final Map<InetSocketAddress, Integer> FAILURES = new ConcurrentHashMap<>();
    private static final int THREADS = 4;
    private static final int MAX_WAITING = 4096;
    private static final Executor POOL = newPool();

    private final Executor lookUps;

    BackgroundResolver(EventExecutor loop, Executor lookUps) {
        super(loop);
        this.lookUps = lookUps;
    }

    /** Has the next connection to a name try the next of its addresses. */
    static void onFailure(InetSocketAddress named) {
        FAILURES.merge(named, 1, Integer::sum);
    }

    private static Executor newPool() {
        var pool = new ThreadPoolExecutor(
                THREADS,
                THREADS,
                1,
                TimeUnit.MILLISECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING),
                new DefaultThreadFactory("hawser-dns", true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    @Override
    protected void doResolve(String host, Promise<InetAddress> promise) {
        lookUp(host, promise, addresses -> addresses.get(0));
    }

    @Override
    protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        lookUp(host, promise, addresses -> addresses);
    }

    private <T> void lookUp(String host, Promise<T> promise, Function<List<InetAddress>, T> choose) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            promise.trySuccess(choose.apply(List.of(literal)));
            return;
        }
        lookUps.execute(() -> {
            try {
                T found = choose.apply(List.of(InetAddress.getAllByName(host)));
                answerOnLoop(() -> promise.trySuccess(found));
            } catch (UnknownHostException unknown) {
                answerOnLoop(() -> promise.tryFailure(unknown));
            }
        });
    }

    /** Completing the promise from here would have Netty log a stack trace, if the loop has shut down meanwhile. */
    private void answerOnLoop(Runnable answer) {
        try {
            executor().execute(answer);
        } catch (RejectedExecutionException shutDown) {
            // The loop has closed the channel that was waiting.
        }
    }
}
