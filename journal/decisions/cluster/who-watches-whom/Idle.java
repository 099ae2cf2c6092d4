import dev.hawser.Hawser;
import java.time.Duration;
import java.util.*;

/** Connects an idle process to each gateway, with shares of one port open. Arguments: stores, gateways, ports. */
public class Idle {
    public static void main(String[] args) throws Exception {
        int stores = Integer.parseInt(args[0]), gateways = Integer.parseInt(args[1]), ports = Integer.parseInt(args[2]);
        List<Hawser> all = new ArrayList<>();
        for (int gateway = 0; gateway < gateways; gateway++) {
            Hawser hawser = Hawser.builder("127.0.0.1:" + (28001 + stores + gateway)).onlyGivenAddresses()
                    .connectTimeout(Duration.ofSeconds(120)).deadline(Duration.ofSeconds(60)).connect();
            // The first shares go to the groups in turn.
            hawser.create("port/" + gateway % ports);
            all.add(hawser);
        }
        System.out.println("connected");
        Thread.currentThread().join();
    }
}
