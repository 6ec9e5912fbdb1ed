/** Custody's steps inside a run, behind the hooks that {@code control.verify} declares. */
package shardproof.control.custody.run;
