package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.node;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Group;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupScannerTest {
    @Test
    void aLookWeighsFewGroupsOfALargeCellAndLaterLooksReachTheRest() {
        List<Group> groups = found(5, id -> node(id, "", "m" + id), 2, 100).groups();
        GroupScanner scanner = new GroupScanner();
        List<Group> visited = new ArrayList<>();
        for (int look = 1; look <= 4; look++) {
            scanner.walk("test", groups, group -> {
                visited.add(group);
                scanner.weighed(1000);
            });
            assertThat(visited).hasSizeLessThanOrEqualTo(30 * look);
        }
        assertThat(visited).containsAll(groups);
    }
}
