//! The operator's commands on a machine that `caldera apply` has removed.

use super::*;

#[test]
fn keys_command_fails_on_a_fenced_machine() {
    let mut site = Site::install(1, "mesh", "");
    let install_machine = |site: &mut Site, index: usize| {
        let [bundle, machine] = ["site/bundles", "machines"].map(|name| site.get_path(&format!("{name}/ws{index}")));
        copy_directory(&bundle, &machine, &[]);
        start_nodes(site, [index]);
    };
    let apply_file =
        |site: &Site| get_text(site.run_command("apply site/cluster.toml --config site/cluster.toml"), true);
    install_machine(&mut site, 0);
    site.wait_until_serving();
    let file_path = site.get_path("machines/ws0/cluster.toml");
    let original_text = fs::read(&file_path).unwrap();
    add_machines(&site, [1], "");
    install_machine(&mut site, 1);
    wait_until(TIMEOUT, "ws1 runs", || site.send_get(1, "/health").is_ok());
    apply_file(&site);
    site.wait_until_serving();
    create_key(&site, 0, "alice --name ws0");
    get_text(site.run_command("init --output site --remove ws0"), true);
    apply_file(&site);
    wait_until(TIMEOUT, "ws0 exits", || site.processes[0].as_mut().unwrap().try_wait().unwrap().is_some());
    // Version 0.7.0 left the installed file unchanged.
    fs::write(file_path, original_text).unwrap();
    for command in ["keys revoke alice", "keys create bob"] {
        assert!(get_text(site.run_on_machine(0, command), false).contains("this machine is fenced"));
    }
}
