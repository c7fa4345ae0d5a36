//! A group gains subgroups although no node has the model's files.

use std::fs;

use caldera_cluster::SubgroupCount;

use super::{restart_nodes, start_site_with_one_copy, wait_for_slices};
use crate::site::*;

/// On `cliques`, the heads also move, and with them the KV that the disks have.
#[test]
fn nodes_fetch_their_mirrors_weights_and_heads_from_the_slices_of_their_peers() {
    let mut site = start_site_with_one_copy(Site::install_with_shape("tiny-moe", 8, "cliques", "subgroups = 1"), false);
    let run_streams = |site: &mut Site| {
        let streams = [200, 201].map(|prompt_token_count| site.open_stream(0, prompt_token_count, 100));
        streams.into_iter().for_each(|stream| site.finish_stream(stream));
        site.get_status(0).scheduler.unwrap().subgroup_step_total
    };
    assert_eq!(run_streams(&mut site), 0);

    restart_nodes(&mut site, |site| {
        fs::remove_file(site.get_path("source.gguf")).unwrap();
        (0..8).for_each(|index| site.edit_config(index, |config| config.settings.subgroups = Some(SubgroupCount::Two)));
    });
    wait_for_slices(&site);
    wait_until(TIMEOUT, "a step runs as subgroups", || run_streams(&mut site) > 0);
    site.verify_outputs();
}

#[test]
fn a_group_that_cannot_have_the_required_subgroups_is_refused_with_the_reason() {
    for (machine_count, settings, reason) in [
        (3, "subgroups = 2", "they need an even rank count of at least 4"),
        (4, "subgroups = \"2\"\nstandby_copies = false", "subgroups = 2 needs standby copies"),
    ] {
        let site = Site::install(machine_count, "mesh", settings);
        let error = caldera_node::NodePlan::new(&site.load_config(0), 0).err().unwrap();
        assert!(format!("{error:#}").contains(reason), "{error:#}");
    }
}
