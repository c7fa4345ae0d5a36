mod files;
mod group;
mod shares;
mod transfers;
