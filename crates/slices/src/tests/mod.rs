mod files;
mod group;
mod revisions;
mod shares;
mod transfers;
