package peers;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;

/**
 * Usage: MongoCluster ROUTER CONFIG_SET SHARD_SET..., where a set is NAME/HOST:PORT,HOST:PORT...
 *
 * <p>Joins servers that have just been started into a sharded cluster. It stands in for MongoDB's shell, which is not
 * packaged with the servers.
 */
public final class MongoCluster {
    private MongoCluster() {}

    public static void main(String[] args) {
        List<String> sets = List.of(args).subList(1, args.length);
        sets.forEach(MongoCluster::initiate);
        sets.stream().skip(1).forEach(shard -> command(args[0], new Document("addShard", shard)));
        command(args[0], new Document("balancerStop", 1));
    }

    private static void initiate(String set) {
        String[] nameAndHosts = set.split("/");
        String[] hosts = nameAndHosts[1].split(",");
        for (String host : hosts) {
            command(host, new Document("ping", 1));
        }
        List<Document> members = IntStream.range(0, hosts.length)
                .mapToObj(nth -> new Document("_id", nth).append("host", hosts[nth]))
                .toList();
        // Each secondary then copies from the primary, and a commit waits for one hop.
        Document settings = new Document("chainingAllowed", false);
        command(hosts[0], new Document("replSetInitiate",
                new Document("_id", nameAndHosts[0]).append("members", members).append("settings", settings)));
    }

    /** Waits up to two minutes for the server to listen. */
    private static void command(String host, Document command) {
        try (MongoClient client = MongoClients.create(
                "mongodb://" + host + "/?directConnection=true&serverSelectionTimeoutMS=120000")) {
            client.getDatabase("admin").runCommand(command);
        }
    }
}
