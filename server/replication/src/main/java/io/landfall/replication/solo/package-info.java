/// Groups of one member, for `landfall dev`. Start at [io.landfall.replication.solo.SoloGroups].
package io.landfall.replication.solo;
