import com.google.protobuf.util.Timestamps;
import io.landfall.api.ClusterEvent;
import io.landfall.client.Landfall;

/// Follows the whole cluster, and prints how many milliseconds old each cut is once it has been read.
void main(String[] nodes) {
    try (Landfall landfall = Landfall.connect(nodes[0])) {
        landfall.followCluster("")
                .filter(ClusterEvent::hasResolved)
                .forEach(mark -> IO.println(System.currentTimeMillis() - Timestamps.toMillis(mark.getTime())));
    }
}
