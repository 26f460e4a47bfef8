/// The event loops on which groups run. [Loop] says which orders they promise.
package io.landfall.replication.loop;
