/// The protocol's messages, by who receives them. [MessageCodec] gives each kind its tag.
package io.landfall.core.message;
